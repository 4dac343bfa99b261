package setup

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var memberLine = regexp.MustCompile(`(?m)^    - (\S+)=\S+$`)

// checkMembers refuses new hosts whose names would push a member out of the store, for they would found a second one.
// An edited file is left alone, so it loses no member.
func (f Fleet) checkMembers(dir string) error {
	text, _ := os.ReadFile(filepath.Join(dir, "relay.yaml")) // a new host has none
	if !isUnedited(string(text)) {
		return nil
	}
	for _, member := range memberLine.FindAllStringSubmatch(string(text), -1) {
		if name := member[1]; f.Hosts[name].IsValid() && !slices.Contains(f.Stores(), name) {
			return fmt.Errorf("%s runs the store, and this list would give that to %s, so nothing was changed; give new hosts names that sort last",
				name, strings.Join(f.Stores(), ", "))
		}
	}
	return nil
}
