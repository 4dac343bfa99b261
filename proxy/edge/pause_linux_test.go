package edge

import (
	"crypto/tls"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAPauseOfTheEdgeIsNotABackendsTime(t *testing.T) {
	if !testkit.Alone(t) {
		return
	}
	w := newWorld(t, kind{backend: tls.VersionTLS13}).start()
	client := w.dial()
	tcp, err := w.backend.AcceptTCP()
	check(t, err)
	raw, _ := tcp.SyscallConn()
	check(t, raw.Read(func(fd uintptr) bool { // the handshake has begun
		n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		return n >= 0
	}))
	dialing, cancel := limitDial(t.Context())
	defer cancel()
	testkit.Pause(t, dialTimeout+time.Second)
	check(t, dialing.Err())
	carries(t, client, w.greet(tcp, true, tls.Server, w.cert.Server))
}
