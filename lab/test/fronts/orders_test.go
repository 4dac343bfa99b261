package fronts

import (
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/ops/labaccess"
	"github.com/tidewater/relay/server/lab"
)

func TestEachPartyLiftsOnlyItsOwnOrderFromAFront(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 2})
	relay := filepath.Join(s.Options().BinDir, "relay")
	host := func(verb string) { s.MustRelay("lab", "exec", "front1", "--", relay, "host", verb) }
	expect := func(state, after string) {
		t.Helper()
		if f := s.front("front1"); f.State != state {
			t.Fatalf("after %s it is %s", after, f.State)
		}
	}
	s.refused("shutting down", "roll", "front1", "--health-timeout", "2s", "--exec", relay+" lab exec front1 -- "+relay+" host drain")
	s.Do("kill", "front1")
	s.Do("restart", "front1")
	host("undrain")
	expect("drained", "a boot in a roll's turn")

	s.refused("a roll has it out", "drain", "front1")
	s.MustRelay("roll", "--resume", "--healthy-for", "0s", "--exec", "true")
	expect("drained", "an operator's drain in that turn")

	s.MustRelay("undrain", "front1")
	host("drain")
	host("undrain")
	s.awaitRoute("front1", "front2")
	s.clients.Check()
}

func TestARollFindsAMemberThatIsRejoiningAtAHostsSecondAddress(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 2})
	s.MustRelay("lab", "exec", "gw1", "--", "ip", "address", "add", "198.18.10.99/32", "dev", "lo")
	access, err := labaccess.Read(s.Options().Name)
	s.Check(err)
	id, err := pki.Load(access.Certs)
	s.Check(err)
	client, err := store.Dial(access.Stores[0], id, access.Dial)
	s.Check(err)
	defer client.Close()
	_, err = client.MemberAddAsLearner(t.Context(), []string{"https://198.18.10.99:2380"})
	s.Check(err)
	s.refused("its member of the store is not back", "roll", "gw1", "--health-timeout", "2s", "--exec", "true")
}
