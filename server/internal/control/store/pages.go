package store

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"strconv"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// ExposedPath is where a member of "relay store" lists the addresses that its host's firewall leaves to the gate.
const ExposedPath = "/relay/exposed"

// maxPage is far more than etcd's metrics take.
const maxPage = 16 << 20

func webClient(id *pki.Identity, dial wire.Dialer) *http.Client {
	if dial == nil {
		dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	secure := func(ctx context.Context, _, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return id.Handshake(ctx, conn, addr, fleet.StoreRole)
	}
	return &http.Client{Transport: &http.Transport{DialTLSContext: secure, DisableKeepAlives: true}, Timeout: 2 * requestTimeout}
}

// page asks a member that answers. It returns nothing if that has no such page, for its port may serve only gRPC.
func (c *connection) page(ctx context.Context, path string) ([]byte, error) {
	member, err := c.member(ctx)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, member.Endpoints()[0]+path, nil)
	if err != nil {
		return nil, err
	}
	var text []byte
	if resp, err := c.web.Do(request); err == nil {
		defer resp.Body.Close()
		if resp.StatusCode == http.StatusOK {
			text, _ = io.ReadAll(io.LimitReader(resp.Body, maxPage))
		}
	}
	return text, nil
}

// Exposed asks a member that answers for the list at ExposedPath. Any other etcd has none.
func (c *connection) Exposed(ctx context.Context) (exposed []netip.Prefix, _ error) {
	text, err := c.page(ctx, ExposedPath)
	_ = json.Unmarshal(text, &exposed) // or it is some proxy's page
	return exposed, err
}

var activePeer = regexp.MustCompile(`(?m)^etcd_network_active_peers\{Local="([[:xdigit:]]+)",Remote="([[:xdigit:]]+)"\} 1$`)

// linkedMembers returns a member that answers, and those to which it has a link. Only its metrics tell of one that this host cannot reach.
func (c *connection) linkedMembers(ctx context.Context) (ids []uint64) {
	text, _ := c.page(ctx, "/metrics") // without it, none is known to be up
	for _, link := range activePeer.FindAllSubmatch(text, -1) {
		for _, end := range link[1:] {
			id, _ := strconv.ParseUint(string(end), 16, 64)
			ids = append(ids, id)
		}
	}
	return ids
}
