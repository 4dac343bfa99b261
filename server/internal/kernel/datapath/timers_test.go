package datapath

import (
	"errors"
	"io"
	"net"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

func onSocket(t *testing.T, c net.Conn, do func(fd int) error) {
	t.Helper()
	raw, err := c.(*net.TCPConn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { err = do(int(fd)) }))
	must(t, err)
}

func setUserTimeout(t *testing.T, c net.Conn, ms int) {
	onSocket(t, c, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_USER_TIMEOUT, ms) })
}

func userTimeout(t *testing.T, c net.Conn) (ms int) {
	onSocket(t, c, func(fd int) (err error) {
		ms, err = unix.GetsockoptInt(fd, unix.SOL_TCP, unix.TCP_USER_TIMEOUT)
		return err
	})
	return ms
}

func TestALongFreezeOutlastsTheProbesOfAShutWindow(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Frozen})
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f.gateway.Sysctl("net.ipv4.tcp_retries2", "15")
		routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 1})
		_, server := f.connect(t, flow)
		routeAll(f.gate, inHandoff)
		onSocket(t, server, func(fd int) error { return shutSendWindow(f.gate, fd) })
		f.gateway.Sysctl("net.ipv4.tcp_retries2", "2")
		_, err := server.Write([]byte{1})
		must(t, err)
		var info *unix.TCPInfo
		before := counters(t, f.gate)["fenced"]
		await(t, "a fourth probe", func() bool {
			onSocket(t, server, func(fd int) error { info, err = unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO); return err })
			return counters(t, f.gate)["fenced"] >= before+4 || info.State != unix.BPF_TCP_ESTABLISHED
		})
		if info.State != unix.BPF_TCP_ESTABLISHED || info.Notsent_bytes != 1 {
			t.Errorf("it is in state %d, with %d bytes unsent", info.State, info.Notsent_bytes)
		}
		must(t, errors.Join(server.(*net.TCPConn).SetLinger(0), server.Close())) // or its probes would count as the next one's
	})
}

// shutSendWindow does as a dump and its agent do.
func shutSendWindow(g *Gate, fd int) error {
	const sendQueue = 2
	set := func(name, value int) error { return unix.SetsockoptInt(fd, unix.SOL_TCP, name, value) }
	entering := errors.Join(set(unix.TCP_REPAIR, 1), set(unix.TCP_REPAIR_QUEUE, sendQueue))
	seq, reading := unix.GetsockoptInt(fd, unix.SOL_TCP, unix.TCP_QUEUE_SEQ)
	var windows [20]byte
	size := uint32(len(windows))
	if _, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_TCP, unix.TCP_REPAIR_WINDOW,
		uintptr(unsafe.Pointer(&windows)), uintptr(unsafe.Pointer(&size)), 0); errno != 0 {
		return errno
	}
	clear(windows[4:8])
	return errors.Join(entering, reading, unix.SetsockoptString(fd, unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, string(windows[:])),
		set(unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP), g.NoteShutWindow(fd, uint32(seq)))
}

func TestALapsedLeaseOutlastsAUserTimeout(t *testing.T) {
	t.Parallel()
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	const timeout = 1500
	f := newFleet(t)
	must(t, f.gate.GuardBinds(cgroup))
	var clients, servers [2]net.Conn
	for i, flow := range []steering.Flow{flow4, flow6} {
		clients[i], servers[i] = f.connect(t, flow)
		must(t, clients[i].(*net.TCPConn).SetKeepAlive(false))
		setUserTimeout(t, servers[i], timeout)
	}
	f.deafenFront()
	lapse(f.gate)
	ended := make(chan error, len(servers))
	for _, server := range servers {
		_, err := server.Write(make([]byte, 5000))
		must(t, err)
		go func() { _, err := server.Read(make([]byte, 1)); ended <- err }()
	}
	outlast := func(tries uint64) {
		t.Helper()
		tries += counters(t, f.gate)["fenced_no_lease"]
		if await(t, "more tries", func() bool { return len(ended) > 0 || counters(t, f.gate)["fenced_no_lease"] > tries }); len(ended) > 0 {
			t.Fatal(<-ended)
		}
	}
	outlast(30)                             // which take over 3 s
	onSocket(t, servers[0], repair.Suspend) // as when its worker is replaced
	outlast(4)
	onSocket(t, servers[0], func(fd int) error { repair.UnsuspendBeside(fd, f.gate.HasSuspended); return nil })
	outlast(4)

	// The timeout runs again: it ends the client that has gone, and the other's reads as it was set.
	f.client.Run("nft", "add table ip6 gone; add chain ip6 gone in { type filter hook input priority 0; }; add rule ip6 gone in meta l4proto tcp drop")
	leaseForEver(f.gate)
	_, err := io.ReadFull(clients[0], make([]byte, 5000))
	must(t, err)
	await(t, "a timeout", func() bool { return len(ended) > 0 })
	if err := <-ended; !errors.Is(err, unix.ETIMEDOUT) {
		t.Error(err)
	}
	await(t, "its own timeout", func() bool { transfer(t, servers[0], clients[0], 1); return userTimeout(t, servers[0]) == timeout })
}
