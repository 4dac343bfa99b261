package backbone

import (
	"strings"
	"testing"
)

func TestADirectoryHasOneLockOnEverySystem(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for range 2 {
		unlock, err := lockDir(dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := lockDir(dir); err == nil || !strings.Contains(err.Error(), "another log is running") {
			t.Errorf("a second lock got %v", err)
		}
		unlock()
	}
}
