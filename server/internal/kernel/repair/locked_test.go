package repair

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/testkit/socklock"
)

// An agent's loop asks these of whatever a worker says was suspended.
func TestFrozenAndDiscardedNeverWaitForASocketsLock(t *testing.T) {
	t.Parallel()
	for name, protocol := range map[string]int{"TCP": unix.IPPROTO_TCP, "MPTCP": unix.IPPROTO_MPTCP} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, ipv4)
			f.source.Sysctl("net.mptcp.enabled", "1")
			f.clientNode.Sysctl("net.mptcp.enabled", "1")
			f.must(unix.Shutdown(f.source.listener, unix.SHUT_RD))
			fd := f.dialListener(f.listenOn(f.source.node, protocol, servicePort), protocol).server.fd
			release := socklock.Hold(t, func(page []byte) { _, _ = unix.Write(fd, page) })
			defer release()
			timer := time.AfterFunc(20*time.Second, release)
			f.expect("it is frozen or discarded", Frozen(fd) || Discarded(fd), false)
			f.expect("the answers came while the lock was held", timer.Stop(), true)
		})
	}
}
