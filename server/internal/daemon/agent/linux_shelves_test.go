package agent

import (
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// Both would be good by their table, and then two keepers would have each socket.
func TestOnlyTheNewerOfAShelfsTwoLinksIsRead(t *testing.T) {
	for _, names := range [][]string{{"kept A 9", "kept A 10"}, {"kept A 10", "kept A 9"}} {
		s := &shelves{left: map[string]shelved{}, used: map[string]shelved{}}
		for _, name := range names {
			pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = unix.Write(pair[0], []byte(name))
			_ = unix.Close(pair[0])
			s.inherit(os.NewFile(uintptr(pair[1]), name))
		}
		link := s.take()
		if got, _ := io.ReadAll(link); string(got) != "kept A 10" || s.take() != nil {
			t.Errorf("of %q it took %q, or both", names, got)
		}

		// The next incarnation gets what this one has shelved.
		_ = s.newShelf()(link)
		if s.reopen(); s.take() != link {
			t.Error("a shelf did not outlast its incarnation")
		}
		_ = link.Close()
	}
}
