package backbone

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout/owner"
)

// MonitorPort is where each server of a NATS of your own is asked whether it syncs. Servers that share a host
// are asked as far above it as their ports for clients are above [Port]. On another host it must be an https_port.
const MonitorPort = 8222

const maxPage = 16 << 20

// A report is from one run of a server that syncs.
type report struct {
	site    string // of its monitoring pages
	id      string
	started time.Time                       // at the latest, by this host's clock
	logs    map[uint64]jetstream.StreamInfo // by identity
}

// A streamsPage is what a server says of its JetStream.
type streamsPage struct {
	ID       string `json:"server_id"`
	Disabled bool
	Config   struct {
		SyncAlways bool  `json:"sync_always"`
		MaxStorage int64 `json:"max_storage"`
	}
	Accounts []struct {
		Streams []jetstream.StreamInfo `json:"stream_detail"`
	} `json:"account_details"`
}

func (ms *monitors) streams(site string) (page streamsPage, err error) {
	err = ms.get(site+"/jsz?streams=true&config=true", &page)
	return page, err
}

// read asks the server that serves clients at addr.
func (ms *monitors) read(addr string, last report) (r report, err error) {
	var page streamsPage
	if r = last; r.site != "" {
		page, err = ms.streams(r.site)
	}
	if r.site == "" || err != nil || page.ID != r.id { // this run of it is new to us
		if r, err = ms.find(addr); err == nil {
			page, err = ms.streams(r.site)
		}
	}
	switch {
	case err != nil:
		return report{}, err
	case page.ID != r.id:
		return report{}, fmt.Errorf("%s has restarted", addr)
	case page.Disabled:
		return report{}, fmt.Errorf("%s has JetStream off", addr)
	case !page.Config.SyncAlways:
		return report{}, unfit("%s does not sync, so %w", addr, ErrNoSync)
	case page.Config.MaxStorage < ms.room:
		return report{}, unfit("%s has a max_file_store of %d, and needs %d or more", addr, page.Config.MaxStorage, ms.room)
	}
	r.logs = map[uint64]jetstream.StreamInfo{}
	for _, account := range page.Accounts {
		for _, stream := range account.Streams {
			if stream.Config.Name != streamName {
				continue
			} else if err := checkSettings(stream.Config); err != nil && identity(&stream) == ms.log {
				return report{}, err
			}
			r.logs[identity(&stream)] = stream
		}
	}
	return r, nil
}

// find returns where that server has its pages.
func (ms *monitors) find(addr string) (r report, err error) {
	host, portText, _ := net.SplitHostPort(addr)
	port, _ := strconv.Atoi(portText)
	schemes := []string{"http"}
	if ms.nc.Opts.Secure {
		schemes = []string{"https", "http"}
	}
	connected, _ := url.Parse(ms.nc.ConnectedUrl()) // that one is known by its ID too, if its port is forwarded
	isConnected := connected != nil && connected.Host == addr
	var failures []error
	own := port - Port + MonitorPort // which is its own even if both are forwarded, as a container's are
	for _, monitorPort := range slices.Compact([]int{MonitorPort, own}) {
		for _, scheme := range schemes {
			var page struct {
				ID         string `json:"server_id"`
				Version    string
				Start, Now time.Time
				Port       int
				WebSocket  struct{ Port int }
				MaxPayload int64 `json:"max_payload"`
			}
			site := scheme + "://" + net.JoinHostPort(host, strconv.Itoa(monitorPort))
			if err = ms.get(site+"/varz", &page); err == nil && (monitorPort == own || page.Port == port || page.WebSocket.Port == port || isConnected && page.ID == ms.nc.ConnectedServerId()) {
				return report{site: site, id: page.ID, started: time.Now().Add(page.Start.Sub(page.Now))}, checkServer(addr, page.Version, page.MaxPayload)
			} else if err == nil {
				err = errors.New("it is another server's")
			}
			failures = append(failures, fmt.Errorf("%s: %w", site, err))
		}
	}
	return r, errors.Join(failures...)
}

func (ms *monitors) get(page string, into any) error {
	ctx, cancel := context.WithTimeout(ms.ctx, monitorTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, page, nil)
	if err != nil {
		return err
	}
	response, err := ms.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxPage))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// monitorTransport believes a page only on the terms on which nc believes NATS: by its certificate, or by its user on this host.
func monitorTransport(nc *nats.Conn) *http.Transport {
	dialer := &net.Dialer{Timeout: monitorTimeout}
	return &http.Transport{
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return &vetted{Conn: conn}, nil
		},
		DialTLSContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			config, err := monitorTLS(nc, addr)
			if err != nil {
				return nil, err
			}
			return (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(ctx, network, addr)
		},
	}
}

func monitorTLS(nc *nats.Conn, addr string) (config *tls.Config, err error) {
	if config = nc.Opts.TLSConfig.Clone(); config == nil {
		config = new(tls.Config)
	}
	if nc.Opts.RootCAsCB != nil {
		config.RootCAs, err = nc.Opts.RootCAsCB()
	}
	// A cluster names its members by their addresses, and NATS's client expects of those the name that it was given.
	host, _, _ := net.SplitHostPort(addr)
	if given, _ := url.Parse(nc.ConnectedUrl()); config.ServerName == "" && given != nil && net.ParseIP(host) != nil && net.ParseIP(given.Hostname()) == nil {
		config.ServerName = given.Hostname()
	}
	return config, err
}

// A vetted connection fails at its first bytes unless the kernel vouches for their sender.
type vetted struct {
	net.Conn
	known bool
}

func (c *vetted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && !c.known {
		if err := owner.Check(c.Conn); err != nil {
			return 0, fmt.Errorf("it must be an https_port, since %w", err)
		}
		c.known = true
	}
	return n, err
}
