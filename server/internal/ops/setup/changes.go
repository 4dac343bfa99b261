package setup

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A second run may add and drop hosts outside the store, and change the routers, the VRID and the grace period. It can carry out no other change.

// checkRepeat compares f with all that is known of the last run: the tickets in dir, and this host.
func (f Fleet) checkRepeat(dir string, m machine) error {
	if err := f.checkMembers(dir); err != nil {
		return err
	}
	for _, was := range f.earlier(dir) {
		if err := cmp.Or(f.checkAddresses(was.Untracked(), m), f.checkRouting(was.routing()), f.checkHosts(was, m)); err != nil {
			return err
		}
	}
	return f.checkMachine(m)
}

// checkMachine is the part of that which needs no tickets.
func (f Fleet) checkMachine(m machine) error {
	if m.name != "" && m.addr.IsValid() && f.Hosts[m.name] != m.addr {
		return refusal("this host is %s at %v, and must keep that name and address", m.name, m.addr)
	}
	return cmp.Or(f.checkStore(m.stores), f.checkAddresses(m.untracked, m), f.checkRouting(m.routing...))
}

// checkAddresses keeps the hosts from answering at an address that the gate does not guard, for every port would be open there.
func (f Fleet) checkAddresses(was []netip.Prefix, m machine) error {
	wanted, guarded := f.Untracked(), m.running.Layout.Prefixes()
	unchanged := len(was) == 0 || sameSet(wanted, was)
	if len(guarded) > 0 {
		was, unchanged = guarded, sameSet(wanted, guarded) || unchanged && len(without(wanted, guarded)) == 0
	}
	if !unchanged {
		return refusal("the fleet's VIPs and egress addresses are %v, and not %v. VIPs cannot change, and only 'relay egress' adds the others", was, wanted)
	}
	return nil
}

func (f Fleet) checkRouting(was ...string) error {
	if len(was) > 0 && !slices.Contains(was, f.routing()) {
		return refusal("the fleet uses %s, and setup cannot replace that with %s; give --router as you did before", was[0], f.routing())
	}
	return nil
}

// checkHosts refuses to drop a host that is still in the fleet, since the others' firewalls would shut it out.
func (f Fleet) checkHosts(was Fleet, m machine) error {
	for _, name := range was.Names() {
		if addr := was.Hosts[name]; f.Hosts[name] != addr && m.has(name, addr) {
			return refusal("%s is still in the fleet, at %v; list it so, or drain it, stop it and run 'relay remove' first", name, addr)
		}
	}
	return nil
}

// CheckGuarded fails if this host is among hosts, and was set up for an address that the layout lacks.
func CheckGuarded(layout steering.Layout, hosts []netip.Addr) error {
	return readMachine("/").checkGuarded(layout, hosts)
}

func (m machine) checkGuarded(layout steering.Layout, hosts []netip.Addr) error {
	return CheckExposed(layout, m.exposed(hosts...))
}

// Exposed returns the addresses that this host's firewall leaves to the gate, if it was set up as addr.
func Exposed(addr netip.Addr) []netip.Prefix { return readMachine("/").exposed(addr) }

func (m machine) exposed(as ...netip.Addr) []netip.Prefix {
	if !slices.Contains(as, m.addr) {
		return nil
	}
	return m.untracked
}

// CheckExposed fails if the layout lacks one of a host's [Exposed] addresses.
func CheckExposed(layout steering.Layout, exposed []netip.Prefix) error {
	if open := without(exposed, layout.Prefixes()); len(open) > 0 {
		return fmt.Errorf("'relay setup' was also given %v, and without the gate every port of its hosts is open there", open)
	}
	return nil
}
