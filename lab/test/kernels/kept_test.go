package kernels

import (
	"io"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/tidewater/relay/server/lab/guest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// startLeaver runs the worker of package endings that exits without Retire.
const startLeaver = `install ` + guest.SharedDir + `/leaver /usr/local/bin
systemd-run --quiet --unit leaver --uid nobody --setenv 'RELAY_TEST_EXIT=after Close' sh -c \
	'until [ -e /run/leave ]; do sleep 0.2; done | leaver -test.run ClosesItsListenerAndExits'
until journalctl -u leaver | grep -q ': listening'; do sleep 0.2; done
`

const awaitClose = `until journalctl -u leaver | grep -q ': closed'; do sleep 0.2; done
`

// keptInputOutlasts runs a script that ends agents, while a worker that has closed its listener waits for the next.
func (u *upgrade) keptInputOutlasts(script string) {
	onHost(u.t, "go", "test", "-c", "-o", filepath.Join(u.guest.Shared(), "leaver"), "../endings")
	u.guest.run(startLeaver)
	c := crowd.Dial(u.t, u.Fleet, netip.AddrPortFrom(u.MustStatus().VIP4, 7150))
	defer c.Close()
	_, err := io.WriteString(c, "buy")
	check(u.t, err)
	u.guest.run(awaitClose + script + "systemd-run --quiet --unit heir --uid nobody /usr/lib/relay/echo --listen :7150")
	check(u.t, c.CloseWrite())
	check(u.t, c.SetReadDeadline(time.Now().Add(patience)))
	if echo, err := io.ReadAll(c); string(echo) != "buy" {
		u.t.Fatalf("the next worker echoed %q: %v", echo, err)
	}
	u.guest.run("touch /run/leave; systemctl stop heir")
}
