package datapath

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
)

// beginningAt has a dial choose its first sequence number.
func beginningAt(seq int) func(string, string, syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) (err error) {
		const sendQueue = 2 // TCP_SEND_QUEUE
		failure := raw.Control(func(fd uintptr) {
			set := func(option, value int) error { return unix.SetsockoptInt(int(fd), unix.SOL_TCP, option, value) }
			err = errors.Join(set(unix.TCP_REPAIR, 1), set(unix.TCP_REPAIR_QUEUE, sendQueue), set(unix.TCP_QUEUE_SEQ, seq), set(unix.TCP_REPAIR, 0))
		})
		return errors.Join(failure, err)
	}
}

// Linux keeps a closed socket that awaits its client's FIN as a TIME_WAIT, which answers no bare ACK inside its window.
func TestATimeWaitGivesItsNumbersThoughZeroIsInItsWindow(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "V62b")
	f := newFleet(t)
	accepted := make(chan net.Conn, 1)
	f.gateway.serve(flow4.Service, func(c net.Conn) { accepted <- c; <-t.Context().Done() })
	var client net.Conn
	f.client.Do(func() (err error) {
		d := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(flow4.Client), Timeout: patience, KeepAlive: -1, Control: beginningAt(-1000)}
		client, err = d.Dial("tcp", flow4.Service.String())
		return err
	})
	defer client.Close()
	await(t, "a connection", func() bool { return len(accepted) > 0 })
	server := (<-accepted).(*net.TCPConn)
	must(t, server.CloseWrite())
	await(t, "its FIN to be acknowledged", func() bool { return tcpState(t, server) == unix.BPF_TCP_FIN_WAIT2 })
	must(t, server.Close())

	must(t, f.gate.objects.LastSent.Delete(layout.Hash(flow4)))
	if last := f.gate.AskLastAck(flow4, f.gateway.openForger().Poke); last.Ack == 0 {
		bug.Errorf("it does not say where its client's stream ended")
	}
}
