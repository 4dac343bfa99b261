package hold_test

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// Both clients are silent for longer than the 30 s that a first request once had. One is cut off from the start, and one only once it has answered a keepalive.
func TestACutIsNotANewClientsTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	early, late := w.fleet.Dial(w.here), w.fleet.Dial(w.here)
	w.keep(early, 0)
	time.Sleep(17 * time.Second)
	w.keep(late, 0)
	time.Sleep(15 * time.Second)
	for _, conn := range []*net.TCPConn{early, late} {
		w.keep(conn, 1<<20)
		w.askRaw(conn, "/", "1.1")
	}
}

func TestANewClientThatSaysNothingIsClosedAfterTheIdleTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.proxies[0].SetIdleTime(time.Second)
	idle := w.fleet.Dial(w.here)
	w.check(idle.SetDeadline(time.Now().Add(patience)))
	_, err := idle.Read(make([]byte, 1))
	w.equal(err, io.EOF)
}

// keep has conn take so many bytes of each packet.
func (w *world) keep(conn *net.TCPConn, bytes uint32) {
	w.check(conn.SetKeepAlive(false))
	raw, err := conn.SyscallConn()
	w.check(err)
	filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: bytes}}
	w.check(raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	}))
	w.check(err)
}
