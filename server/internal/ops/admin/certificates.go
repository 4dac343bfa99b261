package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A shown is the certificate that a daemon or a member of the store shows to its callers.
type shown struct {
	who, addr string
	role      fleet.Roles       // that it plays
	cert      *x509.Certificate // nil if it does not answer
}

// certificatesInUse asks every front, every member of the store, and every gateway that is not dead.
func (c *Client) certificatesInUse(ctx context.Context, m fleet.Members) []shown {
	return c.askToShow(ctx, c.certificateHolders(ctx, m))
}

func (c *Client) certificateHolders(ctx context.Context, m fleet.Members) (all []shown) {
	for _, g := range m.Gateways {
		if g.Life != fleet.Dead {
			all = append(all, shown{who: g.Name, addr: netip.AddrPortFrom(g.Addr, wire.Port).String(), role: fleet.GatewayRole})
		}
	}
	for _, f := range m.Fronts {
		all = append(all, shown{who: f.Name, addr: netip.AddrPortFrom(f.Addr, wire.FrontPort).String(), role: fleet.FrontRole})
	}
	members, err := c.storeMembers(ctx)
	if err != nil {
		all = append(all, shown{who: "a member of the store that --store may lack", role: fleet.StoreRole})
	}
	for _, addr := range members {
		all = append(all, shown{who: "the store at " + addr, addr: addr, role: fleet.StoreRole})
	}
	return all
}

// storeMembers returns a host and port for each, though --store lacks it. With an error, it has only those of --store.
func (c *Client) storeMembers(ctx context.Context) ([]string, error) {
	members := c.store.HostPorts()
	voters, err := c.listVoters(ctx)
	for _, v := range voters { // one whose name is unknown here can be reached only by way of --store
		if len(v.Addrs) > 0 && len(v.Endpoints) > 0 && !slices.ContainsFunc(members, func(addr string) bool { return v.IsAt(ctx, addr) }) {
			members = append(members, v.Endpoints[0])
		}
	}
	return members, err
}

func (c *Client) askToShow(ctx context.Context, all []shown) []shown {
	ctx, cancel := context.WithTimeout(ctx, askBuildTimeout)
	defer cancel()
	_ = each(all, len(all)+1, func(i int, s shown) error { all[i].cert = c.certificateAt(ctx, s.addr); return nil })
	return all
}

// certificateAt makes a connection of its own, since an open one may be from before a renewal.
func (c *Client) certificateAt(ctx context.Context, addr string) *x509.Certificate {
	conn, err := c.dialTCP(ctx, addr)
	if err == nil {
		conn, err = c.id.Handshake(ctx, conn, addr, fleet.AllRoles, "h2")
	}
	if err != nil {
		return nil
	}
	defer conn.Close()
	return conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
}

// playedWith returns the roles that are being played at other addresses with a certificate that is also for host.
func (c *Client) playedWith(ctx context.Context, m fleet.Members, host netip.Addr) (roles fleet.Roles) {
	elsewhere := slices.DeleteFunc(c.certificateHolders(ctx, m), func(s shown) bool {
		at, _ := netip.ParseAddrPort(s.addr) // a member may have a name
		return at.Addr() == host
	})
	for _, s := range c.askToShow(ctx, elsewhere) {
		if s.cert != nil && slices.Contains(pki.Holders(s.cert), host.String()) {
			roles |= s.role
		}
	}
	return roles
}
