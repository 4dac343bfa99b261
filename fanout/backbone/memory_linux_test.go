package backbone_test

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

// snapshot copies the log's disk, and leaves no broken seal. One of a running log is also its disk after a crash.
func (s *site) snapshot() (dir string) {
	dir = filepath.Join(s.t.TempDir(), "log")
	check(s.t, os.CopyFS(dir, os.DirFS(s.dir)))
	check(s.t, os.RemoveAll(filepath.Join(dir, "jetstream", "$G", "streams", "fanout", "seal")))
	return dir
}

// A history is what happens to the log while a subscriber is away, and no other process is left to tell of it.
type history struct{ stopped, lost, rebooted bool }

// play returns the subscriber, which should next get message 9 or be ended.
func (h history) play(t *testing.T) *fanout.Subscriber {
	s := &site{t: t, addr: netip.AddrPortFrom(backbonetest.Host(), 0), dir: t.TempDir()}
	s.start()
	t.Cleanup(func() { s.stop() })
	briefly := func(f func(*backbone.Client)) {
		path := backbonetest.NewPath(t, s.addr.String())
		defer path.Close()
		f(backbone.NewClient(t.Context(), path.Addr()))
	}
	var positions []fanout.Position
	briefly(func(c *backbone.Client) {
		publish(t, c, numbered(1, 3)...)
		positions = join(newHub(t, c)).Leave()
	})
	if h.stopped {
		s.stop()
	}
	disk := s.snapshot()
	if h.stopped {
		s.start()
	}
	if h.lost {
		briefly(func(c *backbone.Client) { publish(t, c, numbered(4, 8)...) })
	}
	if s.stop(); h.rebooted {
		backbonetest.Reboot(t, s.dir)
	}
	s.dir = disk
	s.start()
	publish(t, s.client(), numbered(9, 9)...)

	// Whatever has happened, it happens once.
	fresh := join(newHub(t, s.client()))
	s.stop()
	s.start()
	publish(t, s.client(), numbered(10, 10)...)
	wantMessages(t, fresh, 10, 10)
	return newHub(t, s.client()).NewSubscriber(positions, func() {})
}

func TestASnapshotIsNoticedWithNoWitnessButTheHost(t *testing.T) {
	t.Parallel()
	for name, h := range map[string]history{
		"running": {lost: true},
		"stopped": {lost: true, stopped: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantEnded(t, h.play(t))
		})
	}
}

func TestNoCrashRebootOrPowerLossEndsAnybody(t *testing.T) {
	t.Parallel()
	for name, h := range map[string]history{"crash": {}, "reboot": {stopped: true, rebooted: true}, "power loss": {rebooted: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantMessages(t, h.play(t), 9, 10)
		})
	}
}

// After a reboot anybody may make a file of the note's name, and say in it that the log had more.
func TestAStrangersNoteIsNotBelieved(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	forged, _ := fanout.Mark{Log: 1, Seq: 1000, Stamp: 1}.AppendBinary(nil)
	for name, c := range map[string]struct {
		plant    func(file, note string) error
		believed bool
	}{
		"the log's own":   {os.Rename, true},
		"another user's":  {func(file, note string) error { return errors.Join(os.Chown(file, 65534, 65534), os.Rename(file, note)) }, false},
		"a symbolic link": {os.Symlink, false},
		"a hard link":     {os.Link, false},
		"a pipe":          {func(_, note string) error { return syscall.Mkfifo(note, 0o600) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &site{t: t, addr: netip.AddrPortFrom(backbonetest.Host(), 0), dir: t.TempDir()}
			s.start()
			sub, note := join(newHub(t, s.client())), backbonetest.Note(s.dir)
			defer os.Remove(note + ".forged")
			s.restart(func() {
				check(t, errors.Join(os.WriteFile(note+".forged", forged, 0o600), c.plant(note+".forged", note)))
			})
			if publish(t, s.client(), numbered(1, 1)...); c.believed {
				wantEnded(t, sub)
			} else {
				wantMessages(t, sub, 1, 1)
			}
		})
	}
}

// A log that is killed has no chance to bring its memory up to date.
func TestTheHostRemembersEachMessageAsItComes(t *testing.T) {
	t.Parallel()
	s := &site{t: t, addr: netip.AddrPortFrom(backbonetest.Host(), 0), dir: t.TempDir()}
	s.start()
	defer s.stop()
	publish(t, s.client(), numbered(1, 3)...)
	await(t, "the mark", func() bool {
		var mark fanout.Mark
		b, err := os.ReadFile(backbonetest.Note(s.dir))
		return err == nil && mark.UnmarshalBinary(b) == nil && mark.Seq == 3
	})
}
