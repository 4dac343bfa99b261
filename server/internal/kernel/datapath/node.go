package datapath

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"
)

// A node is what a front and a gate have in common: a pin directory, a route
// for each bucket, counters, and things to release.
type node struct {
	dir          string
	identity     identity
	settings     settings
	buckets      []atomic.Uint64
	counters     *ebpf.Map
	counterNames []btf.EnumValue
	keys         keyring
	memo         atomic.Pointer[ebpf.Map] // open only to keep a descriptor for the next

	closing  sync.RWMutex
	releases []func() error // nil once it is closed

	read        func() (*ebpf.CollectionSpec, error) // a spec is too large to keep
	attaching   sync.Mutex
	attachments map[string]attachment
	overtaken   atomic.Bool // it has retaken its place, and the log has yet to say so
	bypassed    atomic.Bool // so too, and [Gate.Handshakes] has yet to
}

// prepare checks the configuration against the host and what is pinned for this role.
func (n *node) prepare(c Config, role string) (err error) {
	if err := c.validate(); err != nil {
		return err
	}
	if err := probe(c.PinDir); err != nil {
		return err
	}
	if n.settings, err = c.settings(); err != nil {
		return err
	}
	n.dir = filepath.Join(c.PinDir, role)
	if err := checkSolePins(n.dir); err != nil {
		return err
	}
	if err := n.checkPlace(c); err != nil {
		return err
	}
	if err := os.MkdirAll(n.dir, 0o700); err != nil {
		return err
	}
	booted, err := pinBooted(c.PinDir, role, c.Behind)
	if err != nil {
		return err
	}
	n.identity, err = pinIdentity(n.dir, c.Layout)
	n.settings.Incarnation, n.settings.Booted = n.identity.Incarnation, uint64(booted)
	return err
}

// PinDir returns where its maps are pinned.
func (n *node) PinDir() string { return n.dir }

func (n *node) role() string { return filepath.Base(n.dir) }

// load loads new programs into objects, around the pinned maps.
func (n *node) load(read func() (*ebpf.CollectionSpec, error), objects interface{ Close() error }) error {
	n.read = read
	spec, pinned, err := n.spec()
	if err != nil {
		return err
	}
	var names *btf.Enum
	if err := spec.Types.TypeByName("counter", &names); err != nil {
		return err
	}
	n.counterNames = names.Values

	if err := checkShapes(n.dir, pinned); err != nil {
		return err
	}
	if err := spec.LoadAndAssign(objects, &ebpf.CollectionOptions{Maps: ebpf.MapOptions{PinPath: n.dir}}); err != nil {
		return fmt.Errorf("load eBPF programs: %w", err)
	}
	n.onClose(objects.Close)
	n.attachments = map[string]attachment{}
	return nil
}

// spec returns the programs with this node's settings, and their maps.
func (n *node) spec() (*ebpf.CollectionSpec, map[string]*ebpf.MapSpec, error) {
	spec, err := n.read()
	if err != nil {
		return nil, nil, err
	}
	return spec, pinnedMaps(spec, n.identity.Buckets, n.settings.SharesKernel != 0), spec.Variables["settings"].Set(n.settings)
}

// share maps an array into memory until n is closed.
func share[T any](n *node, array *ebpf.Map) ([]T, error) {
	size := int(array.MaxEntries()) * int(array.ValueSize())
	memory, err := unix.Mmap(array.FD(), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mmap %v: %w", array, err)
	}
	n.onClose(func() error { return unix.Munmap(memory) })
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), array.MaxEntries()), nil
}

// Counters returns how many packets have met each fate, by name.
func (n *node) Counters() (map[string]uint64, error) {
	indexes, cpus := make([]uint32, n.counters.MaxEntries()), ebpf.MustPossibleCPU()
	counts := make([]uint64, len(indexes)*cpus)
	if _, err := n.counters.BatchLookup(new(ebpf.MapBatchCursor), indexes, counts, nil); err != nil && !errors.Is(err, ebpf.ErrKeyNotExist) {
		return nil, fmt.Errorf("read counters: %w", err)
	}
	totals := make(map[string]uint64, len(n.counterNames))
	for _, counter := range n.counterNames {
		var total uint64
		for _, count := range counts[int(counter.Value)*cpus:][:cpus] {
			total += count
		}
		totals[strings.ToLower(counter.Name)] = total
	}
	return totals, nil
}

func (n *node) counter(index uint32) (total uint64, err error) {
	var perCPU []uint64
	err = n.counters.Lookup(index, &perCPU)
	for _, count := range perCPU {
		total += count
	}
	return total, err
}

func (n *node) onClose(release func() error) { n.releases = append(n.releases, release) }

// Close releases what this process holds, and leaves the datapath running.
func (n *node) Close() error {
	n.closing.Lock()
	defer n.closing.Unlock()
	err := n.memo.Swap(nil).Close()
	for _, release := range slices.Backward(n.releases) {
		err = errors.Join(err, release())
	}
	n.releases = nil
	return err
}
