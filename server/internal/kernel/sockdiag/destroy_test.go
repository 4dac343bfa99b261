package sockdiag_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
	"github.com/tidewater/relay/server/internal/testkit/socklock"
)

// Until Linux 6.9, one mutex covers every request of sock_diag on the host, whoever makes it.
func diagTakesTurns() bool {
	var system unix.Utsname
	var major, minor int
	_ = unix.Uname(&system) // a release that cannot be read counts as new
	_, _ = fmt.Sscanf(string(system.Release[:]), "%d.%d", &major, &minor)
	return major == 6 && minor < 9
}

func TestASocketWhoseLockIsHeldHoldsUpOnlyItsOwnDestruction(t *testing.T) {
	inEachFamily(t, func(h *host) {
		client, addr := h.dial()
		release := socklock.Hold(h.T, func(page []byte) { _, _ = client.Write(page) })
		defer release()
		victim, err := h.diag.Pick(addr, h.service)
		h.must(err)
		destroyed := make(chan error, 1)
		go func() { destroyed <- h.ns.Enter(victim.Destroy) }()

		fail, patience := h.Errorf, time.Minute
		if diagTakesTurns() {
			fail, patience = testkit.KnownBug(h, "S7b").Errorf, time.Second
		}
		for begun, held := time.Now(), false; !held && (diagTakesTurns() || time.Since(begun) < 200*time.Millisecond); {
			timer := time.AfterFunc(patience, release)
			_, err := h.diag.Lookup(h.service, addr)
			h.must(err)
			if held = !timer.Stop(); held {
				fail("a lookup of another socket waited for it")
			}
		}
		release()
		h.must(<-destroyed)
		if state, err := h.diag.Lookup(addr, h.service); state != sockdiag.None {
			h.Errorf("it is still %v, %v", state, err)
		}
	})
}
