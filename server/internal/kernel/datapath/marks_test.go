package datapath

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// A front and a gate may share a link, where each sees the other's clones.
func TestNoTwoMarksAreTheSame(t *testing.T) {
	definition, names := regexp.MustCompile(`#define (MARK_\w+) (\w+)`), map[string]string{}
	files, _ := filepath.Glob("bpf/*.[ch]")
	inFolders, _ := filepath.Glob("bpf/*/*.h")
	files = append(files, inFolders...)
	for _, file := range files {
		text, err := os.ReadFile(file)
		must(t, err)
		for _, m := range definition.FindAllStringSubmatch(string(text), -1) {
			if other := names[m[2]]; other != "" {
				t.Errorf("%s and %s are both %s", other, m[1], m[2])
			}
			names[m[2]] = m[1]
		}
	}
}
