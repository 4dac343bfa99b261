package backbone_test

import (
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

// Nobody who saw the lost messages is left to say so.
func TestARestoredCopyEndsSubscribersOnceWithNoWitness(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(dir, backup string) error{
		"in its place": func(dir, backup string) error {
			if err := os.RemoveAll(dir); err != nil {
				return err
			}
			return os.CopyFS(dir, os.DirFS(backup))
		},
		"over its files": func(dir, backup string) error {
			return fs.WalkDir(os.DirFS(backup), ".", func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return err
				}
				content, err := os.ReadFile(filepath.Join(backup, path))
				if err != nil {
					return err
				}
				return os.WriteFile(filepath.Join(dir, path), content, 0o600)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, backup := &site{t: t, addr: netip.AddrPortFrom(backbonetest.Host(), 0), dir: t.TempDir()}, t.TempDir()
			s.start()
			defer func() { s.stop() }()
			publish(t, s.client(), numbered(1, 3)...)
			s.restart(func() { check(t, os.CopyFS(backup, os.DirFS(s.dir))) })
			path, gone := backbonetest.NewPath(t, s.addr.String()), backbonetest.NewPath(t, s.addr.String())
			cutOff := join(newHub(t, backbone.NewClient(t.Context(), path.Addr())))
			path.Hold()
			publish(t, backbone.NewClient(t.Context(), gone.Addr()), numbered(4, 8)...)
			gone.Close()

			s.restart(func() { check(t, restore(s.dir, backup)) })
			publish(t, s.client(), numbered(9, 9)...)
			path.Break()
			wantEnded(t, cutOff)

			fresh := join(newHub(t, s.client()))
			s.restart(func() {})
			publish(t, s.client(), numbered(10, 10)...)
			wantMessages(t, fresh, 10, 10)
		})
	}
}
