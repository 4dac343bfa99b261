package hold_test

import (
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestACutIsNotANewClientsTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	cut := w.fleet.Dial(w.here)
	w.check(cut.SetKeepAlive(false))
	raw, err := cut.SyscallConn()
	w.check(err)
	keep := func(bytes uint32) {
		filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: bytes}}
		w.check(raw.Control(func(fd uintptr) {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
		}))
		w.check(err)
	}
	keep(0)
	time.Sleep(time.Second) // so that its time is up first
	idle := w.fleet.Dial(w.here)
	w.check(idle.SetDeadline(time.Now().Add(3 * patience)))
	_, err = idle.Read(make([]byte, 1))
	w.equal(err, io.EOF)
	keep(1 << 20)
	w.askRaw(cut, "/", "1.1")
}
