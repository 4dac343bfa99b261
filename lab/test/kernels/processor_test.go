package kernels

import (
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/server/lab/guest"
)

// Linux allocates with CMPXCHG16B if the processor has it. Where QEMU gets that wrong, a guest now and
// then runs with its direction flag set, and writes over its own memory. See journal/bugs/T10-an-oops-in-a-guest.md.
func TestAGuestsProcessorKeepsItsFlags(t *testing.T) {
	t.Parallel()
	probe := filepath.Join(t.TempDir(), "flags")
	onHost(t, "go", "build", "-o", probe, "./testdata/flags")
	g := &guest.Guest{Dir: t.TempDir()}
	defer g.PowerOff()
	check(t, g.Boot(within(t), fetch(t, newer)))
	if said, err := g.Run(within(t), probe); err != nil {
		t.Errorf("%v\n%s", err, said)
	}
}
