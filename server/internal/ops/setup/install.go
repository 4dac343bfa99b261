package setup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strings"

	"github.com/tidewater/relay/server/internal/control/durable"
	"github.com/tidewater/relay/server/internal/control/pki"
)

const configDir = "/etc/relay"

// Install makes this machine the ticket's host, and starts it. It is safe to repeat.
func (t Ticket) Install(say func(string)) (err error) {
	if t.Addr = t.Hosts[t.Name]; LinkOf(t.Addr) == "" {
		return fmt.Errorf("this is for %s, and this host does not have its address, %v", t.Name, t.Addr)
	}
	t.Link = LinkOf(t.Addr)
	files, routing, before := t.files(), t.routing(), readMachine("/")
	if _, err := exec.LookPath(routing); err != nil {
		return fmt.Errorf("install %s first: %w", map[string]string{"bird": "bird2", "keepalived": "keepalived"}[routing], err)
	}
	for path := range files {
		if err := checkReplaceable(path); err != nil {
			return err
		}
	}
	if err := cmp.Or(checkAuthority(configDir, t.Certs[pki.CAFile]), t.checkMachine(before)); err != nil {
		return err
	}
	if err := t.installCertificates(say); err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if err := writeUnlessEdited(path, files[path], say); err != nil {
			return err
		}
	}
	if err := openFirewall(say); err != nil {
		return err
	}
	commands := [][]string{{"restart", "systemd-sysctl"}, append([]string{"enable", "--now", routing}, t.units()...), {"restart", routing}}
	if before.name != "" && readMachine("/").grace != before.grace {
		commands = append(commands, []string{"restart", "relay-front"})
	}
	for _, args := range commands {
		if err := run(say, "systemctl", args...); err != nil {
			return err
		}
	}
	return syncEnabledUnits()
}

// syncEnabledUnits does what systemctl leaves undone.
func syncEnabledUnits() error {
	if err := durable.Sync("/etc/systemd/system/multi-user.target.wants"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// files returns the contents of each.
func (t Ticket) files() map[string]string {
	return map[string]string{
		settingsFile:                  render("relay.yaml", t),
		firewallFile:                  t.Firewall(),
		"/etc/sysctl.d/60-relay.conf": render("sysctl.conf", t),
		routingFiles[t.routing()]:     render(t.routing()+".conf", t.Network),
	}
}

func (t Ticket) units() []string {
	units := []string{"relay-front", "relay-agent"}
	if slices.Contains(t.Stores(), t.Name) {
		units = append(units, "relay-store")
	}
	if t.Example {
		units = append(units, "relay-echo@1", "relay-echo@2")
	}
	return units
}

// LinkOf returns the link that has addr, if any does.
func LinkOf(addr netip.Addr) string {
	links, _ := net.Interfaces()
	for _, link := range links {
		addrs, _ := link.Addrs()
		if slices.ContainsFunc(addrs, func(a net.Addr) bool { return strings.HasPrefix(a.String(), addr.String()+"/") }) {
			return link.Name
		}
	}
	return ""
}

func run(say func(string), program string, args ...string) error {
	say(program + " " + strings.Join(args, " "))
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, strings.Join(args, " "), err, bytes.TrimSpace(out))
	}
	return nil
}
