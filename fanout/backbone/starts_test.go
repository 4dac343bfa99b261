package backbone

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAForgottenStartIsLacking(t *testing.T) {
	t.Parallel()
	s := &Server{dataDir: t.TempDir()}
	var lists []starts
	for range 2 * keptStarts {
		lists = append(lists, parseStarts(s.recordStart().String()))
	}
	for i, list := range lists {
		for j, seen := range lists {
			if list.lacks(seen.latest()) != (j > i) {
				t.Errorf("the disk of start %d, to a client of start %d: lacking is %v", i, j, j <= i)
			}
		}
		if !list.lacks(list.latest()^1) || list.lacks(0) || len(list) > keptStarts {
			t.Errorf("start %d has %v", i, list)
		}
	}
}

func TestAListThatCannotBeReadRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	s := &Server{dataDir: t.TempDir()}
	seen, path := s.recordStart().latest(), filepath.Join(s.dataDir, "starts")
	if os.Remove(path) != nil || os.Symlink(path, path) != nil {
		t.Skip("a loop of links cannot be made")
	}
	if s.recordStart().lacks(seen) {
		t.Error("the log is taken for an older one")
	}
}
