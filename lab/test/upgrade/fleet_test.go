package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// A fleet has clients, and a relay binary that can be replaced.
type fleet struct {
	*labtest.Fleet
	t      *testing.T
	crowds []*crowd.Crowd
}

func current(t *testing.T) string { return filepath.Join(labtest.BinDir(t), "relay") }

func start(t *testing.T) fleet {
	dir := t.TempDir()
	run(t, labtest.BinDir(t), "install", "relay", "relay-store", "relay-lab", "echo", "tidewater", dir) // a fork could keep our own copies busy
	f := labtest.Start(t, lab.Options{Gateways: 3, Fronts: 2, BinDir: dir})
	return fleet{f, t, []*crowd.Crowd{crowd.Gather(t, f, 200), crowd.GatherFans(t, f, 100)}}
}

// install replaces the binary in one step, as a package manager does. No daemon restarts.
func (f fleet) install(relay string) {
	path := filepath.Join(f.Options().BinDir, "relay")
	check(f.t, os.Symlink(relay, path+".new"))
	check(f.t, os.Rename(path+".new", path))
}

func (f fleet) checkClients() {
	f.t.Helper()
	for _, c := range f.crowds {
		c.Check()
	}
}

func (f fleet) pinDir(node string) string {
	dir, err := f.PinDir(node)
	check(f.t, err)
	return dir
}

// pins are the kernel's numbers for what a node has pinned, by name.
type pins struct {
	maps     map[string]ebpf.MapID
	links    map[string]link.ID
	programs map[string]ebpf.ProgramID // that the links run
	added    uint64                    // packets that the next release has counted
}

func (f fleet) pins(node string) pins {
	p := pins{maps: map[string]ebpf.MapID{}, links: map[string]link.ID{}, programs: map[string]ebpf.ProgramID{}}
	paths, err := filepath.Glob(f.pinDir(node) + "/*/*")
	check(f.t, err)
	for _, path := range paths {
		name := filepath.Base(path)
		onCgroup := strings.Contains(name, "_bind") || name == "on_tcp"
		switch {
		case strings.HasPrefix(name, "memo"): // each write makes a new one
		case name == "ingress" || name == "egress" || name == "replay" || name == "loopback" || onCgroup:
			l, err := link.LoadPinnedLink(path, nil)
			check(f.t, err)
			info, err := l.Info()
			check(f.t, err)
			p.programs[name] = info.Program
			if !onCgroup { // a cgroup gets its new link before it loses the old
				p.links[name] = info.ID
			}
			l.Close()
		default:
			m, err := ebpf.LoadPinnedMap(path, nil)
			check(f.t, err)
			info, err := m.Info()
			check(f.t, err)
			if name == "added" {
				check(f.t, m.Lookup(uint32(0), &p.added))
			} else {
				p.maps[name], _ = info.ID()
			}
			m.Close()
		}
	}
	if len(p.maps) == 0 || len(p.links) == 0 {
		f.t.Fatalf("%s has nothing pinned: %v", node, paths)
	}
	return p
}
