package embedded

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/control/durable"
)

// A member may set its data aside, so it must be sure that the data is its own.

// claim makes the directory this process's, until it is closed.
func (d disk) claim() (*os.File, error) {
	if err := durable.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	dir, err := lockPath(string(d))
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("another member is already running on %s; give this one a --data-dir of its own", d)
	}
	return dir, err
}

// checkOwner refuses the very files on which another member last ran. A copy of them may be set aside like any other.
func (m *member) checkOwner(r record) error {
	var owner struct{ PeerURLs []string }
	_ = m.disk.view("members", func(members *bbolt.Bucket) error { // etcd reports a damaged one
		return json.Unmarshal(members.Get(strconv.AppendUint(nil, r.Member, 16)), &owner)
	})
	for name, addr := range m.Members {
		if r.Original && addr != m.Addr && slices.Contains(owner.PeerURLs, socket(addr, peerPort).String()) {
			return fmt.Errorf("%s holds the data of the member %s; give this one a --data-dir of its own, or empty it if this disk is a clone", m.disk, name)
		}
	}
	return nil
}
