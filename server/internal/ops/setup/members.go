package setup

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
)

// checkMembers refuses a list of hosts that has another store than the tickets in dir.
func (f Fleet) checkMembers(dir string) error {
	for _, was := range f.earlier(dir) {
		if err := f.checkStore(was.storeAddrs()); err != nil {
			return err
		}
	}
	return nil
}

// checkStore goes by addresses, as the members do. At any other they would found a second store, or never join.
func (f Fleet) checkStore(was []netip.Addr) error {
	if len(was) == 0 || sameSet(was, f.storeAddrs()) {
		return nil
	}
	return refusal("the store runs at %v, and cannot move to %v. It is on the first three hosts by name, "+
		"so give new hosts names that sort last, and give a member's replacement its address", was, f.storeAddrs())
}

func (f Fleet) storeAddrs() (addrs []netip.Addr) {
	for _, name := range f.Stores() {
		addrs = append(addrs, f.Hosts[name])
	}
	return addrs
}

// earlier returns the fleet as each ticket in dir has it. Those of hosts that have left may be stale, so they count only if there is no other.
func (f Fleet) earlier(dir string) (fleets []Fleet) {
	var left []Fleet
	files, _ := os.ReadDir(dir) // a first run has none
	for _, file := range files {
		text, _ := os.ReadFile(filepath.Join(dir, file.Name()))
		if t, err := ParseTicket(text); err != nil || file.Name() != TicketFile("", t.Name) {
			continue
		} else if f.Hosts[t.Name].IsValid() {
			fleets = append(fleets, t.Fleet)
		} else {
			left = append(left, t.Fleet)
		}
	}
	if len(fleets) == 0 {
		return left
	}
	return fleets
}

func refusal(format string, args ...any) error {
	return fmt.Errorf("nothing was changed, since %s. To correct a fleet that has yet to start, see three-hosts.md", fmt.Sprintf(format, args...))
}

func sameSet[T comparable](a, b []T) bool { return len(without(a, b))+len(without(b, a)) == 0 }

func without[T comparable](all, these []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(v T) bool { return slices.Contains(these, v) })
}
