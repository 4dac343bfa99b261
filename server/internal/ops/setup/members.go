package setup

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// checkMembers refuses new hosts whose names would push a member out of the store, for they would found a second one.
// The tickets in dir say who the members are, since a host's own files may have been edited.
func (f Fleet) checkMembers(dir string) error {
	for _, host := range f.Names() {
		text, _ := os.ReadFile(TicketFile(dir, host)) // a new host has none
		if was, err := ParseTicket(text); err == nil && slices.Contains(was.Stores(), host) && !slices.Contains(f.Stores(), host) {
			return fmt.Errorf("%s runs the store, and this list would give that to %s, so nothing was changed; give new hosts names that sort last",
				host, strings.Join(f.Stores(), ", "))
		}
	}
	return nil
}
