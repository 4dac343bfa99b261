package fronts

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/labtest"
)

// The other masters' keepalived is stopped, so that gw2's is always the last to have claimed the VIPs.
func TestTheMasterThatAlwaysClaimsTheVIPsLastCanBeDrained(t *testing.T) {
	s := start(t, threeHosts(lab.Options{Keepalived: true}))
	for _, name := range hosts {
		s.nft(name, deafToVRRP)
	}
	s.awaitRoute(hosts...)
	for _, name := range []string{"gw1", "gw3"} {
		s.Signal(name, "keepalived", syscall.SIGSTOP)
	}
	link := strings.Fields(labtest.Run(t, s.Command("gw2", "ip", "-brief", "link", "show", fabric.NodeLink)).Stdout)[2]
	router := s.MustStatus().RouterNetns
	s.Eventually("the router sent clients to gw2", func() bool {
		return strings.Contains(labtest.Run(t, exec.Command("ip", "-netns", router, "neigh", "show", fabric.VIP4.String())).Stdout, link)
	})

	s.MustRelay("drain", "gw2")
	s.Do("kill", "gw2")
	s.awaitRoute("gw1", "gw3")
}
