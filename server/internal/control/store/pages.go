package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/version"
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

// page asks a member that answers.
func (c *connection) page(ctx context.Context, path string) ([]byte, error) {
	member, err := c.member(ctx)
	if err != nil {
		return nil, err
	}
	return c.pageAt(ctx, member.Endpoints()[0]+path)
}

// pageAt returns nothing if the member has no such page, for its port may serve only gRPC. That it is out of reach is an error.
func (c *connection) pageAt(ctx context.Context, where string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, where, nil)
	if err != nil {
		return nil, err
	}
	resp, err := c.web.Do(request)
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" || os.IsTimeout(err) {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	} else if err != nil {
		return nil, nil //nolint:nilerr // it has hung up on what is not gRPC
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, nil
	}
	return io.ReadAll(io.LimitReader(resp.Body, maxPage))
}

// IssuedPath is where a member of "relay store" says when the newest certificate that it has seen of a holder was issued, in Unix seconds.
const IssuedPath = "/relay/issued"

// LastIssued asks the members at those hosts and ports, and returns the latest answer. Any other etcd has none.
// It does without a member that is silent, since a revocation must not wait for one.
func (c *connection) LastIssued(ctx context.Context, holder string, members []string) int64 {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var asking sync.WaitGroup
	dates := make([]int64, len(members))
	for i, member := range members {
		asking.Go(func() {
			text, _ := c.pageAt(ctx, "https://"+member+IssuedPath+"?holder="+url.QueryEscape(holder))
			dates[i], _ = strconv.ParseInt(string(text), 10, 64)
		})
	}
	asking.Wait()
	return slices.Max(append(dates, 0))
}

// VersionsPath is where a member of "relay store" says the newest versions that it speaks.
const VersionsPath = "/relay/versions"

// VersionsOf asks a member that is Relay's. They are zero if it is of a release that does not say.
func (c *connection) VersionsOf(ctx context.Context, v Voter) (speaks version.Fleet, _ error) {
	if len(v.Endpoints) == 0 {
		return speaks, fmt.Errorf("%w: it has yet to start", ErrUnreachable)
	}
	text, err := c.pageAt(ctx, "https://"+v.Endpoints[0]+VersionsPath)
	if err == nil && len(text) > 0 {
		err = json.Unmarshal(text, &speaks)
	}
	return speaks, err
}

// Exposed asks a member that answers for the list at ExposedPath. Any other etcd has none.
func (c *connection) Exposed(ctx context.Context) (exposed []netip.Prefix, _ error) {
	text, err := c.page(ctx, ExposedPath)
	_ = json.Unmarshal(text, &exposed) // or it is some proxy's page
	return exposed, err
}

var activePeer = regexp.MustCompile(`(?m)^etcd_network_active_peers\{Local="([[:xdigit:]]+)",Remote="([[:xdigit:]]+)"\} 1$`)

// linkedMembers returns a member that answers, and those to which it has a link. Only its metrics tell of one that this host cannot reach.
func (c *connection) linkedMembers(ctx context.Context) (ids []uint64, _ error) {
	text, err := c.page(ctx, "/metrics")
	for _, link := range activePeer.FindAllSubmatch(text, -1) {
		for _, end := range link[1:] {
			id, _ := strconv.ParseUint(string(end), 16, 64)
			ids = append(ids, id)
		}
	}
	return ids, err
}
