package admin_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

func TestAShutdownWithoutTheStoreLeavesNoClientBehind(t *testing.T) {
	f, c := start(t)
	bug := testkit.KnownBug(t, "V14")
	f.Store.Stop()
	defer f.Store.Start()
	expectError(t, c.DrainForShutdown(t.Context(), admin.Shutdown{
		Addrs: gw1, Deadline: time.Second, Serving: func() {}, Watch: ignore, Again: func(error) {},
		HasClients: func([]netip.Addr) bool { return true },
	}), "store")
	if left := len(f.Gateways[0].Connections()); left > 0 {
		bug.Errorf("%d clients go down with the host", left)
	}
}
