package hosts

import (
	"net"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestAFlowStaysUntilWhatItsClosedSocketSentHasLeft(t *testing.T) {
	if drainsPastLeftovers(t, "1:1", "5s") {
		t.Error("gw2 may answer those clients, and gw1 has yet to send to them")
	}
}

func TestAFlowStaysThoughItsSegmentsWaitInALineOfTheirOwn(t *testing.T) {
	bug := testkit.KnownBug(t, "K15e")
	if drainsPastLeftovers(t, "1:", "2m") {
		bug.Errorf("gw2 may answer those clients, and gw1 has yet to send to them")
	}
}

// Clients reset their connections while their echoes stand in class 1:1, which Relay's own messages go round.
func drainsPastLeftovers(t *testing.T, markersClass, within string) bool {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, Buckets: 8, EchoOnly: true})
	its, _ := r.Split(40, "gw1")
	shell(t, r, "gw1", `set -e
		tc qdisc add dev eth0 root handle 1: htb
		tc class add dev eth0 parent 1: classid 1:1 htb rate 8bit burst 1 cburst 1 quantum 1500
		tc qdisc replace dev eth0 parent 1:1 handle 2: pfifo limit 10000
		tc filter add dev eth0 parent 1: protocol ip prio 1 u32 match ip src `+r.MustStatus().VIP4.String()+` flowid 1:1
		tc filter add dev eth0 parent 1: protocol ip prio 1 u32 match ip dst 224.0.0.254 flowid `+markersClass)
	for _, c := range its {
		_, err := c.Write([]byte{1})
		r.Check(err)
	}
	queued := func() bool {
		out, err := r.Command("gw1", "tc", "-s", "qdisc", "show", "dev", "eth0", "parent", "1:1").Output()
		r.Check(err)
		return !strings.Contains(string(out), "backlog 0b")
	}
	r.Eventually("an echo was queued", queued)
	for _, c := range its {
		r.Check(c.(*net.TCPConn).SetLinger(0))
		r.Check(c.Close())
	}
	r.Eventually("the worker had closed them", func() bool { return len(r.Clients("gw1")) == 0 })

	early := r.Relay("drain", "gw1", "--within", within).Code == 0 && queued()
	shell(t, r, "gw1", "tc qdisc del dev eth0 root")
	r.MustRelay("drain", "gw1")
	return early
}
