package datapath

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/btf"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/core/version"
)

// To the kernel a route is only a number.
var routesOfEachKind = map[string]steering.Route{
	"local":          {Kind: steering.Local, Epoch: 2},
	"local, copying": copying,
	"local, quiet":   {Kind: steering.Local, Epoch: 2, Quiet: true},
	"forward":        {Kind: steering.Forward, Epoch: steering.MaxEpoch, Peer: netip.MustParseAddr("10.0.3.4")},
	"forward, ceded": {Kind: steering.Forward, Epoch: 3, Peer: netip.MustParseAddr("10.0.3.4"), Ceded: true},
	"in a handoff":   {Kind: steering.InHandoff, Epoch: 2, Slot: 5},
}

// The kernel compares only sizes. This notices a field, a counter or a route's bit that has moved.
func TestTheMapsAreAsTheirVersionRecords(t *testing.T) {
	var built []string
	for role, read := range map[string]func() (*ebpf.CollectionSpec, error){"front": loadFront, "gate": loadGate} {
		spec, err := read()
		must(t, err)
		for name, m := range pinnedMaps(spec, 1, true) {
			built = append(built, fmt.Sprintf("%s %s: %v of %d, flags %d, %s to %s", role, name, m.Type, m.MaxEntries, m.Flags, shape(m.Key), shape(m.Value)))
		}
		var counters *btf.Enum
		must(t, spec.Types.TypeByName("counter", &counters))
		for _, v := range counters.Values {
			built = append(built, fmt.Sprintf("%s counter %02d: %s", role, v.Value, v.Name))
		}
	}
	for name, route := range routesOfEachKind {
		built = append(built, fmt.Sprintf("route %s: %016x", name, packRoute(route)))
	}
	path := fmt.Sprintf("testdata/maps-v%d.txt", version.Maps)
	text, err := os.ReadFile(path)
	must(t, err)
	recorded := map[string]bool{}
	for line := range strings.Lines(string(text)) {
		recorded[strings.TrimSpace(line)] = true
	}
	for _, line := range slices.Sorted(slices.Values(built)) {
		if !recorded[line] {
			t.Errorf("if this is new, add it to %s:\n%s", path, line)
		}
		delete(recorded, line)
	}
	for line := range recorded {
		name, _, _ := strings.Cut(line, ":")
		retired := name == "gate waiters" || name == "gate waiting" // see inheritWaiters
		if !retired || slices.ContainsFunc(built, func(b string) bool { return strings.HasPrefix(b, name+":") }) {
			t.Errorf("running nodes have this pinned, so keep it, or raise version.Maps:\n%s", line)
		}
	}
}

func shape(t btf.Type) string {
	switch t := btf.UnderlyingType(t).(type) {
	case *btf.Struct:
		return shapeOfMembers(t.Members)
	case *btf.Union:
		return shapeOfMembers(t.Members)
	case *btf.Array:
		return fmt.Sprintf("[%d]%s", t.Nelems, shape(t.Type))
	case *btf.Int:
		return fmt.Sprint("int", 8*t.Size)
	}
	return "nothing"
}

func shapeOfMembers(members []btf.Member) string {
	var fields []string
	for _, m := range members {
		fields = append(fields, fmt.Sprintf("%s@%d %s", m.Name, m.Offset.Bytes(), shape(m.Type)))
	}
	return "{" + strings.Join(fields, ", ") + "}"
}

func TestMapsOfAnotherVersionAreLeftAlone(t *testing.T) {
	h := loneHost(t, frontAddr)
	f := h.openFront()
	must(t, CheckTakeover(h.config.PinDir))
	next := f.identity
	next.Version++
	must(t, next.repin(f.dir))

	opening := h.Enter(func() error { _, err := OpenFront(h.config); return err })
	for _, err := range []error{opening, CheckTakeover(h.config.PinDir)} {
		if want := fmt.Sprintf("version %d, not %d", next.Version, version.Maps); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error %v, want %q", err, want)
		}
	}
	h.wantOnlyProgram(f.objects.FrontIngress)
}
