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

	closing  sync.RWMutex
	releases []func() error // nil once it is closed

	spec        *ebpf.CollectionSpec // with its settings
	attaching   sync.Mutex
	attachments map[string]attachment
	overtaken   atomic.Bool // it has retaken its place, and the log has yet to say so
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
	n.identity, err = pinIdentity(n.dir, c.Layout)
	n.settings.Incarnation = n.identity.Incarnation
	return err
}

func (n *node) role() string { return filepath.Base(n.dir) }

// load loads new programs into objects, around the pinned maps.
func (n *node) load(read func() (*ebpf.CollectionSpec, error), objects interface{ Close() error }) error {
	spec, err := read()
	if err != nil {
		return err
	}
	var names *btf.Enum
	if err := spec.Types.TypeByName("counter", &names); err != nil {
		return err
	}
	n.counterNames = names.Values

	if err := spec.Variables["settings"].Set(n.settings); err != nil {
		return err
	}
	if err := checkShapes(n.dir, pinnedMaps(spec, n.identity.Buckets)); err != nil {
		return err
	}
	if err := spec.LoadAndAssign(objects, &ebpf.CollectionOptions{Maps: ebpf.MapOptions{PinPath: n.dir}}); err != nil {
		return fmt.Errorf("load eBPF programs: %w", err)
	}
	n.onClose(objects.Close)
	n.spec, n.attachments = spec, map[string]attachment{}
	return nil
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
	totals := make(map[string]uint64, len(n.counterNames))
	for _, counter := range n.counterNames {
		var perCPU []uint64
		if err := n.counters.Lookup(uint32(counter.Value), &perCPU); err != nil {
			return nil, fmt.Errorf("read counters: %w", err)
		}
		var total uint64
		for _, count := range perCPU {
			total += count
		}
		totals[strings.ToLower(counter.Name)] = total
	}
	return totals, nil
}

func (n *node) onClose(release func() error) { n.releases = append(n.releases, release) }

// Close releases what this process holds, and leaves the datapath running.
func (n *node) Close() error {
	n.closing.Lock()
	defer n.closing.Unlock()
	var err error
	for _, release := range slices.Backward(n.releases) {
		err = errors.Join(err, release())
	}
	n.releases = nil
	return err
}
