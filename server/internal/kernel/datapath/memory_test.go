package datapath

import (
	"reflect"
	"testing"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

func sizeOf(t *testing.T, m *ebpf.Map) uint64 {
	info, err := m.Info()
	must(t, err)
	size, _ := info.Memlock()
	return size
}

func TestAnIdleGatesMapsAreSmall(t *testing.T) {
	const room = 1 << 20
	empty, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.LPMTrie, KeySize: 8, ValueSize: 8, MaxEntries: room, Flags: unix.BPF_F_NO_PREALLOC})
	must(t, err)
	defer empty.Close()
	if sizeOf(t, empty) >= room {
		t.Skip("before Linux 6.4 a map reports what it could hold, not what it takes")
	}

	h := loneHost(t, gateAddr)
	h.config.OwnKernel = true
	var total uint64
	for _, field := range reflect.ValueOf(h.openGate().objects.gateMaps).Fields() {
		total += sizeOf(t, field.Interface().(*ebpf.Map))
	}
	if t.Logf("they take %.1f MiB", float64(total)/(1<<20)); total == 0 || total > 40<<20 {
		t.Error("a map that is nearly always empty should be a trie")
	}
}

func TestTheLatestDestroyedSocketsAreRemembered(t *testing.T) {
	g := detachedGate(t)
	room := uint64(g.objects.Destroyed.MaxEntries())
	keys, times := make([]trieKey[[8]byte], room), make([]uint64, room)
	for i := range room {
		keys[i], times[i] = *cookieKey(i), i
	}
	_, err := g.objects.Destroyed.BatchUpdate(keys, times, nil)
	must(t, err)
	must(t, g.NoteDestroyed(room))
	for cookie, want := range map[uint64]bool{0: false, room / 2: true, room - 1: true, room: true, room + 1: false} {
		if g.WasDestroyed(cookie) != want {
			t.Errorf("socket %d of %d: remembered is %v", cookie, room, !want)
		}
	}
}
