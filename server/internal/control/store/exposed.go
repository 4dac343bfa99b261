package store

import (
	"context"
	"encoding/json"
	"net/http"
	"net/netip"

	"github.com/tidewater/relay/server/internal/control/wire"
)

// ExposedPath is where a member of "relay store" lists the addresses that its host's firewall leaves to the gate.
const ExposedPath = "/relay/exposed"

// Exposed asks a member that answers for that list. Any other etcd has none.
func (c *connection) Exposed(ctx context.Context, config wire.ClientTLS) (exposed []netip.Prefix, _ error) {
	member, err := c.member(ctx)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, member.Endpoints()[0]+ExposedPath, nil)
	if err != nil {
		return nil, err
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: config(), DisableKeepAlives: true}, Timeout: 2 * requestTimeout}
	resp, err := client.Do(request)
	if err != nil {
		return nil, nil //nolint:nilerr // its port may serve nothing but gRPC
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		_ = json.NewDecoder(resp.Body).Decode(&exposed) // or it is some proxy's page
	}
	return exposed, nil
}
