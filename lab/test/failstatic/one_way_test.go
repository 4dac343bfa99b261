package failstatic

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
)

// As an egress rule in a security group would. The tunnel to it and its replies to clients still pass.
// So does the application's way to its backbone, without which it would refuse to publish after some minutes.
func TestAGatewayThatCanAnswerOnlyItsClientsKeepsThem(t *testing.T) {
	newScene(t, lab.Options{Gateways: 3, Fronts: 2, Grace: 10 * time.Second}).withTalkers().withIdlers().outliveOneWayCut()
}

// Their keepalives come too seldom, so its gate must wake them.
func TestAGatewayThatCanAnswerOnlyIdleClientsKeepsThem(t *testing.T) {
	newScene(t, lab.Options{Gateways: 3, Fronts: 2, Grace: 10 * time.Second}).withIdlers().outliveOneWayCut()
}

// They cannot answer a challenge.
func TestAGatewayThatCanAnswerOnlyClientsWithoutSACKKeepsThem(t *testing.T) {
	s := newScene(t, lab.Options{Gateways: 3, Fronts: 2, Grace: 10 * time.Second})
	s.MustRelay(strings.Fields("lab exec client1 -- sysctl -w net.ipv4.tcp_sack=0")...)
	s.withTalkers().withIdlers()
	s.Eventually("gw1 said that it has no witness", func() bool {
		witnessed, err := s.Store.Witnessed(t.Context(), s.Record("gw1"))
		return err == nil && !witnessed
	})
	s.outliveOneWayCut()
}

func (s *scene) outliveOneWayCut() {
	const backbone = "198.18.3.1"
	ipRule := func(args string) { s.MustRelay(strings.Fields("lab exec gw1 -- ip rule " + args)...) }
	rule := "priority 20 from " + s.Record("gw1").Addr.String() + " blackhole"
	ipRule("add priority 10 to " + backbone + " lookup main")
	ipRule("add " + rule)
	s.awaitState("down", "gw1")
	s.awaitStatus("gw1 reaches the store or its clients, but no front")
	time.Sleep(max(*hold, 25*time.Second))
	s.expectAlive("gw1")
	ipRule("del " + rule)
	s.expectReturn("gw1")
	s.expectNobodyLost()
}
