package backbone

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
)

// A NATS of your own says whether it syncs only at its monitoring port. A server can restart with another
// setting while no link is to it, so a publisher asks them all before each call.

// MonitorPort is where each server of a NATS of your own is asked whether it syncs.
const MonitorPort = 8222

const monitorTimeout = 2 * time.Second

// ErrNoSync is wrapped by the error for a NATS of your own that is not known to sync each message before it confirms it.
var ErrNoSync = errors.New("a power loss would take messages that it has confirmed: set jetstream { sync_interval: always } on every server")

// Syncs asks the server that nc is connected to. An error means that it could not be asked.
func Syncs(ctx context.Context, nc *nats.Conn) (bool, error) {
	return askMonitor(ctx, &http.Transport{DisableKeepAlives: true}, nc.ConnectedAddr(), nc.ConnectedServerId())
}

// askMonitor asks the server that serves clients at addr. With no ID, that one is known by its port.
func askMonitor(ctx context.Context, transport *http.Transport, addr, id string) (syncs bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, monitorTimeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(addr)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+net.JoinHostPort(host, strconv.Itoa(MonitorPort))+"/varz", nil)
	if err != nil {
		return false, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	var report struct {
		ID        string `json:"server_id"`
		Port      int
		JetStream struct {
			Config *struct {
				SyncAlways bool `json:"sync_always"`
			}
		}
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	if err != nil {
		return false, err
	} else if err := json.Unmarshal(text, &report); err != nil {
		return false, err
	} else if id != "" && report.ID != id || id == "" && strconv.Itoa(report.Port) != port || report.JetStream.Config == nil {
		return false, errors.New("the server that answers is another, or is not one that stores messages")
	}
	return report.JetStream.Config.SyncAlways, nil
}

// monitors is what the servers have last said.
type monitors struct {
	transport http.Transport

	mu sync.Mutex
	of map[string]*monitor // by the address for clients
}

type monitor struct {
	asking chan struct{} // closed by the answer, which callers share
	silent bool          // nobody waits for it until it has answered again
	unsafe bool
}

// check fails if a server that nc knows of says that it does not sync. One that cannot be asked does not stop publishing.
func (ms *monitors) check(ctx context.Context, nc *nats.Conn) error {
	servers := members(nc)
	var answers []chan struct{}
	ms.mu.Lock()
	for addr, id := range servers {
		if m := ms.ask(addr, id); !m.silent {
			answers = append(answers, m.asking)
		}
	}
	ms.mu.Unlock()
	for _, answer := range answers {
		select {
		case <-answer:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	ms.mu.Lock()
	defer ms.mu.Unlock()
	for addr := range servers {
		if ms.of[addr].unsafe {
			return fmt.Errorf("the NATS at %s does not sync, so %w", addr, ErrNoSync)
		}
	}
	return nil
}

// ask is called with mu held.
func (ms *monitors) ask(addr, id string) *monitor {
	if ms.of == nil {
		ms.of = map[string]*monitor{}
	}
	if ms.of[addr] == nil {
		ms.of[addr] = new(monitor)
	}
	m := ms.of[addr]
	if m.asking == nil {
		m.asking = make(chan struct{})
		go func() {
			began := time.Now()
			syncs, err := askMonitor(context.Background(), &ms.transport, addr, id)
			ms.mu.Lock()
			defer ms.mu.Unlock()
			close(m.asking)
			*m = monitor{silent: err != nil && time.Since(began) > monitorTimeout/4, unsafe: err == nil && !syncs}
		}()
	}
	return m
}

// members returns the servers that were listed, and those that the cluster has named. Only nc's own has an ID.
func members(nc *nats.Conn) map[string]string {
	servers := map[string]string{}
	for _, server := range nc.Servers() {
		if u, err := url.Parse(server); err == nil {
			servers[u.Host] = ""
		}
	}
	if addr := nc.ConnectedAddr(); addr != "" {
		servers[addr] = nc.ConnectedServerId()
	}
	return servers
}
