package fronts

import (
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/lab"
)

// A member that comes back empty first has its old self removed.
func TestAStoreOfThreeIsNotTakenForOneOfTwoWhileAMemberRejoins(t *testing.T) {
	s := start(t, threeHosts(lab.Options{Routers: 1}))
	stores, certs := s.Access()
	id, err := pki.Load(certs)
	s.Check(err)
	member, err := store.Dial(stores[0].String(), id, s.Dial)
	s.Check(err)
	defer member.Close()
	s.Between("kill-agent", "gw2", "store")
	s.Eventually("gw2's member was removed", func() bool {
		list, err := member.MemberList(t.Context())
		if err != nil {
			return false
		}
		for _, m := range list.Members {
			if m.Name == "gw2" {
				_, _ = member.MemberRemove(t.Context(), m.ID)
			}
		}
		return len(list.Members) == 2
	})
	s.refused("not safe to power off", "drain", "gw3")
	s.clients.Check()
}
