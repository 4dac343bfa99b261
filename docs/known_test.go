package docs

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	knownIssue = regexp.MustCompile(`^([A-Z]\d+[a-z]?)\b`)
	knownLimit = regexp.MustCompile(`<!-- ([A-Z]\d+[a-z]?) -->`)
	knownTest  = regexp.MustCompile(`testkit\.KnownBug\(\w+, "([^"]+)"\)`)
)

func TestEveryKnownIssueHasATestAndEverySuchTestIsListed(t *testing.T) {
	listed, shown := map[string]bool{}, map[string]bool{}
	for _, entry := range strings.Split(prose(t, "known-issues.md"), "\n### ")[1:] {
		if !strings.Contains(entry, "<!-- no test -->") {
			listed[knownIssue.FindString(entry)] = true
		}
	}
	for _, limit := range knownLimit.FindAllStringSubmatch(prose(t, "reference/limits.md"), -1) {
		listed[limit[1]] = true
	}
	err := filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if path == filepath.Join("..", "bin") { // other tests are building there
			return filepath.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(path)
		for _, call := range knownTest.FindAllSubmatch(text, -1) {
			shown[string(call[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(listed, shown) {
		t.Errorf("the known issues and the limits list %v, but tests are expected to fail for %v", slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(shown)))
	}
}
