package kernels

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/server/lab/guest"
)

// keepScheduling has the second processor run the code that patchScheduler changes from the first.
const (
	keepScheduling = `taskset -c 1 sh -c 'yes | dd bs=1 of=/dev/null' >/dev/null 2>&1 &
nproc`
	patchScheduler = `taskset -pc 0 $$
while [ $SECONDS -lt 3 ]; do
	echo 1 >/proc/sys/kernel/sched_schedstats
	echo 0 >/proc/sys/kernel/sched_schedstats
done`
)

// The kernel patches itself whenever an agent starts. See journal/bugs/a-breakpoint-that-was-gone.md.
func TestAGuestOutlivesPatchingItsKernel(t *testing.T) {
	t.Parallel()
	for _, series := range []string{oldest, newer} {
		t.Run("Linux "+series, func(t *testing.T) {
			g := &guest.Guest{Dir: t.TempDir()}
			defer g.PowerOff()
			check(t, g.Boot(within(t), fetch(t, series)))
			if said, err := g.Run(within(t), keepScheduling); err != nil || strings.TrimSpace(said) != "2" {
				t.Fatalf("want 2 processors: %v\n%s", err, said)
			}
			for range 8 {
				if said, err := g.Run(within(t), patchScheduler); err != nil {
					t.Fatalf("%v\n%s%s", err, said, g.Console())
				}
			}
		})
	}
}
