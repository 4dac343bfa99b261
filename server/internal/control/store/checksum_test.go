package store_test

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

func TestARecordThatHasRottedIsNotBelieved(t *testing.T) {
	e, _, _ := startFleet(t)
	for name, rot := range map[string][2]string{
		"a mode": {`"serving"`, `"drained"`},
		"an address in holdings, which are not text": {string(peer(1, 7).Addr.AsSlice()), string(peer(3, 7).Addr.AsSlice())},
	} {
		e.server.SetRot(rot[0], rot[1])
		if r, err := e.connect(storetest.Endpoint).Join(e.ctx, joinRequest(1, 7)); err == nil {
			t.Errorf("%s: an agent joins as %+v, with the holdings of %v", name, r.Gateway, r.Holdings.Owner)
		} else if !strings.Contains(err.Error(), "checksum") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARecordThatHasRottedOnOneMemberIsReadFromAnother(t *testing.T) {
	e, _, _ := startFleet(t)
	id, err := pki.Load(e.server.Certs)
	e.check(err)
	s, err := store.Connect([]string{storetest.Endpoint + ":1", storetest.Endpoint + ":2"}, id, func(ctx context.Context, _ string) (net.Conn, error) {
		return e.server.Dial(ctx, store.HostPort(storetest.Endpoint))
	})
	e.check(err)
	defer s.Close()
	e.server.SetRot(`"serving"`, `"drained"`)
	var members fleet.Members
	e.eventually(func() (err error) { members, err = s.Members(e.ctx); return err })
	if g, _ := members.Named("gw1"); g.Mode != fleet.Serving {
		t.Errorf("gw1 is %s", g.Mode)
	}
}
