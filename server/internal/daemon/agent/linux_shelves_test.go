package agent

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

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

// endedLink returns a link that has only text to be read.
func endedLink(t *testing.T, text string) *net.UnixConn {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = unix.Write(pair[0], []byte(text))
	_ = unix.Close(pair[0])
	file := os.NewFile(uintptr(pair[1]), text)
	defer file.Close()
	c, err := net.FileConn(file)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c.(*net.UnixConn)
}

func TestAStoredLinkStaysUntilSystemdHasTheNext(t *testing.T) {
	up := "@relay-test-" + rand.Text()
	systemd, err := net.ListenPacket("unixgram", up)
	if err != nil {
		t.Fatal(err)
	}
	defer systemd.Close()
	s := &shelves{left: map[string]shelved{}, used: map[string]shelved{}}
	shelf := s.newShelf()
	var links []*net.UnixConn
	step := func(supervisor string, wantOpen ...int) {
		t.Helper()
		s.supervisor, links = supervisor, append(links, endedLink(t, "copies"))
		if err := shelf(links[len(links)-1]); (err == nil) != (supervisor == up) {
			t.Fatalf("storing link %d: %v", len(links)-1, err)
		}
		for i, link := range links {
			if open := link.SetDeadline(time.Time{}) == nil; open != slices.Contains(wantOpen, i) {
				t.Fatalf("of %d links, %d is open: %t", len(links), i, open)
			}
		}
	}
	step(up, 0)
	step(up+"-down", 0, 1)
	step(up+"-down", 0, 2)
	step(up, 3)
	step(up+"-down", 3, 4)
	if s.reopen(); s.take() != links[4] || s.take() != nil || links[3].SetDeadline(time.Time{}) != nil {
		t.Error("the next incarnation must get the newest link, and systemd's must stay")
	}
	if shelf(endedLink(t, "late")) == nil || links[4].SetDeadline(time.Time{}) != nil {
		t.Error("the last incarnation's keeper has replaced a link that is being read")
	}
	shelf = s.shelfOf(links[4])
	step(up, 5)
}

func TestInheritedShelvesAreNotRefusedForTheAgentsQuota(t *testing.T) {
	s := &shelves{left: map[string]shelved{"A": {shelf: "A", link: endedLink(t, "")}}, used: map[string]shelved{}}
	ln, err := listenForWorkers(filepath.Join(t.TempDir(), "s"))
	if err != nil {
		t.Fatal(err)
	}
	_ = ln.Close()
	ctx, stop := context.WithCancel(t.Context())
	stop() // so accept returns when no shelf is left
	server := &workerServer{counters: &counters{}, mail: mailbox{ctx: ctx}}
	for range maxLinksPerUser {
		server.quota.take(uint32(os.Geteuid()))
	}
	var links sync.WaitGroup
	server.accept(ctx, t.Context(), lastingWorkers{ln, s}, &links)
	if links.Wait(); server.counters[refusedLinks].Load() != 0 || server.lastID.Load() != 1 {
		t.Error("the shelf was closed unread")
	}
}
