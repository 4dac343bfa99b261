package fabric

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A path is a direction in which packets are dropped: the key of the cuts map.
type path struct{ From, To uint32 }

func (r Router) cutsPin() string   { return filepath.Join(r.PinDir(), "cuts") }
func (r Router) cutterPin() string { return filepath.Join(r.PinDir(), "cutter") }

// Cut silently drops everything between a and each of peers, until it is
// healed. A cut survives the reboot of either side.
func (r Router) Cut(a Port, peers ...Port) error {
	return r.eachPath(a, peers, func(cuts *ebpf.Map, p path) error { return cuts.Put(p, uint8(1)) })
}

// Heal undoes any cuts between a and each of peers.
func (r Router) Heal(a Port, peers ...Port) error {
	return r.eachPath(a, peers, func(cuts *ebpf.Map, p path) error {
		if err := cuts.Delete(p); !errors.Is(err, ebpf.ErrKeyNotExist) {
			return err
		}
		return nil
	})
}

// Isolate is a Cut for a moment. Its undo leaves the cuts that were there before.
func (r Router) Isolate(a Port, peers ...Port) (undo func() error, err error) {
	added := map[path]bool{}
	err = r.eachPath(a, peers, func(cuts *ebpf.Map, p path) error {
		err := cuts.Update(p, uint8(1), ebpf.UpdateNoExist)
		if added[p] = err == nil; errors.Is(err, ebpf.ErrKeyExist) {
			return nil
		}
		return err
	})
	return func() error {
		return r.eachPath(a, peers, func(cuts *ebpf.Map, p path) error {
			if !added[p] {
				return nil
			}
			return cuts.Delete(p)
		})
	}, err
}

func (r Router) eachPath(a Port, peers []Port, apply func(*ebpf.Map, path) error) error {
	cuts, err := ebpf.LoadPinnedMap(r.cutsPin(), nil)
	if err != nil {
		return fmt.Errorf("open the router's cuts: %w", err)
	}
	defer cuts.Close()
	for _, b := range peers {
		i, j := uint32(a.index()), uint32(b.index())
		if err := errors.Join(apply(cuts, path{i, j}), apply(cuts, path{j, i})); err != nil {
			return fmt.Errorf("between %s and %s: %w", a.Name, b.Name, err)
		}
	}
	return nil
}

func (r Router) loadCutter() error {
	cuts, err := ebpf.NewMap(&ebpf.MapSpec{
		Name: "lab_cuts", Type: ebpf.Hash, KeySize: 8, ValueSize: 1, MaxEntries: 1 << 17, Flags: unix.BPF_F_NO_PREALLOC,
	})
	if err != nil {
		return fmt.Errorf("make the router's map of cuts: %w", err)
	}
	defer cuts.Close()
	cutter, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: "lab_cutter", Type: ebpf.SchedCLS, Instructions: cutterCode(cuts)})
	if err != nil {
		return fmt.Errorf("load the router's program: %w", err)
	}
	defer cutter.Close()
	return errors.Join(cuts.Pin(r.cutsPin()), cutter.Pin(r.cutterPin()))
}

// attachCutter filters what leaves the router by one link. It runs in the router.
func (r Router) attachCutter(index int) error {
	cutter, err := ebpf.LoadPinnedProgram(r.cutterPin(), nil)
	if err != nil {
		return err
	}
	defer cutter.Close()
	hook := &netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}}
	if err := netlink.QdiscAdd(hook); err != nil {
		return fmt.Errorf("add a clsact qdisc: %w", err)
	}
	return addFilter(index, netlink.HANDLE_MIN_EGRESS, "lab_cutter", cutter)
}

// attachMarker follows attachCutter, on a port of the bridge.
func attachMarker(index int) error {
	marker, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: "lab_marker", Type: ebpf.SchedCLS, Instructions: markerCode})
	if err != nil {
		return fmt.Errorf("load the router's program: %w", err)
	}
	defer marker.Close()
	return addFilter(index, netlink.HANDLE_MIN_INGRESS, "lab_marker", marker)
}

func addFilter(index int, hook uint32, name string, program *ebpf.Program) error {
	filter := &netlink.BpfFilter{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: index, Parent: hook, Protocol: unix.ETH_P_ALL, Priority: 1},
		Fd:          program.FD(), Name: name, DirectAction: true,
	}
	if err := netlink.FilterAdd(filter); err != nil {
		return fmt.Errorf("add a BPF filter: %w", err)
	}
	return nil
}
