package e2e

import (
	"encoding/json"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// The deadlines that must be met are long, since these tests are not about speed.

func TestGatewaysThatAreWarnedTogetherCanBePoweredOff(t *testing.T) {
	t.Parallel()
	const total = 600
	f := fleet{labtest.Start(t, lab.Options{Gateways: 7, Fronts: 2, Workers: 1, EchoOnly: true}), t}
	clients := crowd.Gather(t, f.Fleet, total)
	eventually(t, "all were counted", func() bool {
		counted := 0
		for _, g := range f.status().Gateways {
			counted += g.Connections - g.Unattended
		}
		return counted == total
	})
	f.fails(1, words("drain gw1 gw2 gw3 gw4 gw5 gw6 gw7"), "nowhere to go")
	f.fails(1, words("drain gw1 gw9"), `unknown gateway "gw9"`)

	theirs := f.gateway("gw1").Connections + f.gateway("gw2").Connections
	if p := f.operate(words("drain gw1 gw2 gw1 --deadline 2m")...); p.Moved != theirs || p.Remaining != 0 || p.Phase != admin.Done {
		t.Errorf("for %d connections, one command reported %+v", theirs, p)
	}
	f.powerOff("gw1")
	f.powerOff("gw2")
	clients.Check()

	f.MustRelay(words("drain gw3 --to gw4 --within 1h --detach")...)
	var commands sync.WaitGroup
	for _, name := range words("gw3 gw4 gw5") {
		commands.Go(func() { expectFailure(t, f.Relay("drain", name, "--deadline", "2m"), 0) })
	}
	commands.Wait()
	for _, name := range words("gw3 gw4 gw5") {
		f.powerOff(name)
	}
	clients.Check()

	if f.MustRelay(words("dead gw1 gw2")...); !f.gateway("gw1").Dead || !f.gateway("gw2").Dead {
		t.Error("they are not both dead")
	}
}

func TestAZoneCanBePoweredOff(t *testing.T) {
	t.Parallel()
	f := fleet{labtest.Start(t, lab.Options{Gateways: 4, Fronts: 2, Stores: 3, Zones: 2, Workers: 1, EchoOnly: true}), t}
	clients := crowd.Gather(t, f.Fleet, 300)
	f.fails(1, words("drain --zone zone9"), "zone1")
	f.fails(2, words("drain gw1 --zone zone1"))
	f.fails(1, words("drain --zone zone1"), "majority") // it has two of the three stores
	f.MustRelay(words("undrain --zone zone1")...)

	f.MustRelay(words("drain --zone zone2 --deadline 2m")...)
	var off []string
	for _, n := range f.MustStatus().Nodes {
		if n.Zone == "zone2" {
			f.powerOff(n.Name)
			off = append(off, n.Name)
		}
	}
	if clients.Check(); strings.Join(off, " ") != "gw2 gw4 front2 store2" {
		t.Errorf("the zone has %q", off)
	}
	f.MustRelay(words("drain --zone zone2")...) // what is drained and off holds up no zone
}

func TestOnlyConnectionsThatCannotMoveAreEvicted(t *testing.T) {
	f := startOnOne(t)
	for _, gateway := range words("gw1 gw2") {
		f.listenOn(gateway, answerLines(func(c relay.Conn, line []byte) {
			if string(line) == "pin\n" {
				c.Pin("it is special")
			}
			repeat(c, line)
		}))
	}
	pinned, free := f.talk(5, "", "pin\n"), f.talk(20, "", "x\n")
	f.fails(2, words("drain gw1 --evict 5/m"), "1/s")
	f.fails(2, words("drain gw1 --deadline 5s --within 5s"))

	var p admin.Progress
	r := f.Relay(words("drain gw1 --deadline 5s --json")...)
	if check(t, json.Unmarshal([]byte(r.Stdout), &p)); r.Code != 1 || p.Remaining < 5 || p.Evicted > 0 {
		t.Errorf("without --evict it exited %d: %s", r.Code, r.Stdout)
	}
	f.MustRelay(words("drain gw1 --detach")...)
	eventually(t, "status said why", func() bool { return strings.Contains(f.gateway("gw1").Trouble, "it is special") })
	pinned.expectNoLoss(t)
	client := pinned.conns[0].LocalAddr().(*net.TCPAddr)
	if said := f.MustRelay("where", client.IP.String()); !strings.Contains(said, client.String()) {
		t.Errorf("%v is not among:\n%s", client, said)
	}
	f.fails(1, words("where 192.0.2.99"), "no such connection")

	f.MustRelay(words("undrain gw1")...)
	var rolled struct{ Evicted int }
	if f.RelayJSON(&rolled, words("roll gw1 --exec true --deadline 2m --evict 10/s")...); rolled.Evicted != 5 || pinned.lost(t) != 5 {
		t.Errorf("%d were evicted, and %d cut off", rolled.Evicted, pinned.lost(t))
	}
	free.expectNoLoss(t)
}
