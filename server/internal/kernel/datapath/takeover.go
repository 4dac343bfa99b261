package datapath

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/version"
)

// CheckTakeover reports whether this build could replace the programs of
// whatever is pinned under pinDir, in the fleet that it belongs to. It changes nothing.
func CheckTakeover(pinDir string) error {
	return cmp.Or(checkPinned(filepath.Join(pinDir, "front"), loadFront), checkPinned(filepath.Join(pinDir, "gate"), loadGate))
}

func checkPinned(dir string, read func() (*ebpf.CollectionSpec, error)) error {
	if err := checkSolePins(dir); err != nil {
		return err
	}
	var pinned identity
	err := withPinned(dir, identitySpec.Name, func(m *ebpf.Map) error { return m.Lookup(uint32(0), &pinned) })
	if err != nil || pinned.Version == 0 {
		return err
	}
	want := pinned
	want.Version = version.Maps
	if difference := pinned.differenceFrom(want); difference != "" {
		return cannotTakeOver(dir, difference)
	}
	var memo struct {
		Members struct{ Versions version.Fleet }
	}
	if err := cmp.Or(readMemo(dir, &memo), memo.Members.Versions.Check()); err != nil {
		return err
	}
	if wire := memo.Members.Versions.Wire; wire != 0 && wire < version.WireWithStreams {
		return fmt.Errorf("the fleet has version %d of the wire protocol, in which its agents could not hand connections to relay %s: "+
			"first run 'relay raise-version' with the build that it has now", wire, version.Build())
	}
	spec, err := read()
	if err != nil {
		return err
	}
	return checkShapes(dir, pinnedMaps(spec, pinned.Buckets, true))
}

// checkShapes allows maps that are not pinned yet, and pinned ones that are no longer used.
func checkShapes(dir string, maps map[string]*ebpf.MapSpec) error {
	for name, spec := range maps {
		err := withPinned(dir, name, spec.Compatible)
		if errors.Is(err, ebpf.ErrMapIncompatible) {
			return cannotTakeOver(dir, fmt.Sprintf("another shape of %q (%v)", name, err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// pinnedMaps makes spec's maps outlive the process, and returns them.
func pinnedMaps(spec *ebpf.CollectionSpec, buckets uint32, sharesKernel bool) map[string]*ebpf.MapSpec {
	spec.Maps["buckets"].MaxEntries = buckets
	if traffic := spec.Maps["traffic"]; traffic != nil {
		traffic.MaxEntries = min(traffic.MaxEntries, buckets) // the agent walks all that it could hold
	}
	maps := map[string]*ebpf.MapSpec{}
	for name, m := range spec.Maps {
		if name == "due_answers" && !sharesKernel {
			m.MaxEntries = 1 // nothing uses it
		} else if isSection := strings.HasPrefix(name, "."); !isSection {
			m.Pinning, maps[name] = ebpf.PinByName, m
		}
	}
	return maps
}

// withPinned calls use on the named map, if it is pinned.
func withPinned(dir, name string, use func(*ebpf.Map) error) error {
	m, err := ebpf.LoadPinnedMap(filepath.Join(dir, name), nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("open the map %q in %s: %w", name, dir, err)
	}
	defer m.Close()
	return use(m)
}

func cannotTakeOver(dir, difference string) error {
	return fmt.Errorf("the maps pinned in %s have %s, and are left running as they are: "+
		"reboot this node, and if it is a gateway, first drain it with the daemon that made them", dir, difference)
}
