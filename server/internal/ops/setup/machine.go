package setup

import (
	"net/netip"
	"path/filepath"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/textfile"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

const (
	settingsFile = configDir + "/relay.yaml"
	pinDir       = "/sys/fs/bpf/relay"
)

// A machine is what a host knows of the fleet that it was set up for. What it does not know is zero.
type machine struct {
	name      string
	addr      netip.Addr
	stores    []netip.Addr
	grace     string
	untracked []netip.Prefix // which its firewall leaves to the gate
	routing   []string       // the daemons that setup has configured
	running   store.Memory   // the fleet itself, as its front last saw it
}

var (
	memberAddr    = regexp.MustCompile(`=\s*([\d.]+)`)
	untrackedAddr = regexp.MustCompile(`(?m)^add rule inet relay-vips prerouting ip6? daddr (\S+) notrack`)
)

// readMachine reads the files themselves, since they may have been edited. A host that trusts no authority is in no fleet.
func readMachine(root string) (m machine) {
	read := func(path string) string {
		text, _ := textfile.Read(filepath.Join(root, path))
		return string(text)
	}
	if read(filepath.Join(configDir, pki.CAFile)) == "" {
		return m
	}
	m.readSettings(read(settingsFile))
	for _, match := range untrackedAddr.FindAllStringSubmatch(read(firewallFile), -1) {
		if prefix, err := steering.ParsePrefix(match[1]); err == nil {
			m.untracked = append(m.untracked, prefix)
		}
	}
	for daemon, path := range routingFiles {
		if strings.Contains(read(path), mark) {
			m.routing = append(m.routing, daemon)
		}
	}
	_ = datapath.ReadFrontMemo(filepath.Join(root, pinDir), &m.running) // without it, no address may change
	return m
}

func (m *machine) readSettings(text string) {
	var settings struct {
		Name, Addr  string
		Front       struct{ Grace string }
		StoreMember struct{ Member yaml.Node } `yaml:"store-member"`
	}
	_ = yaml.Unmarshal([]byte(text), &settings) // the daemons report a mistake
	m.name, m.grace = settings.Name, settings.Front.Grace
	m.addr, _ = netip.ParseAddr(settings.Addr)
	list := &settings.StoreMember.Member
	for _, item := range append(list.Content, list) {
		for _, match := range memberAddr.FindAllStringSubmatch(item.Value, -1) {
			if addr, err := netip.ParseAddr(match[1]); err == nil {
				m.stores = append(m.stores, addr)
			}
		}
	}
}

// has reports whether the running fleet has that host.
func (m machine) has(name string, addr netip.Addr) bool {
	g, _ := m.running.Members.Named(name)
	f, _ := m.running.Members.FrontNamed(name)
	return g.Addr == addr || f.Addr == addr
}
