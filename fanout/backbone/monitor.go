package backbone

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
)

// A NATS of your own says whether it syncs only at its monitoring port. A server can restart with another
// setting while no link is to it, so a publisher keeps asking them all. The port must not set its pace.

// MonitorPort is where each server of a NATS of your own is asked whether it syncs.
const MonitorPort = 8222

const (
	monitorTimeout = 2 * time.Second
	// monitorRest is how long an answer stands.
	monitorRest = 100 * time.Millisecond
	// monitorPatience is how long a call waits for a server that has been asked before.
	monitorPatience = 20 * time.Millisecond
)

// ErrNoSync is wrapped by the error for a NATS of your own that is not known to sync each message before it confirms it.
var ErrNoSync = errors.New("a power loss would take messages that it has confirmed: set jetstream { sync_interval: always } on every server")

// monitors is what the servers have last said.
type monitors struct {
	transport http.Transport

	mu sync.Mutex
	of map[string]*monitor // by the address for clients
}

type monitor struct {
	id       string        // of the server, if a link has been to it. A restart changes that
	asking   chan struct{} // closed by the answer, which callers share
	answered time.Time     // or failed to
	rest     time.Duration // from then until it is asked again
	slow     bool          // nobody waits for it until it has been quick again
	unsafe   bool
}

// check fails if a server that nc knows of says that it does not sync. One that cannot be asked does not stop publishing.
// Only a server's first answer is waited for to its end. A later one that is slow counts from when it comes.
func (ms *monitors) check(ctx context.Context, nc *nats.Conn) error {
	servers := members(nc)
	var first, later []chan struct{}
	ms.mu.Lock()
	for addr, id := range servers {
		switch m := ms.ask(nc, addr, id); {
		case m.answered.IsZero():
			first = append(first, m.asking)
		case m.asking != nil && !m.slow:
			later = append(later, m.asking)
		}
	}
	ms.mu.Unlock()
	brief, cancel := context.WithTimeout(ctx, monitorPatience)
	defer cancel()
	awaitAll(ctx, first)
	if awaitAll(brief, later); ctx.Err() != nil {
		return ctx.Err()
	}
	ms.mu.Lock()
	defer ms.mu.Unlock()
	for addr := range servers {
		m := ms.of[addr]
		if m.unsafe {
			return fmt.Errorf("the NATS at %s does not sync, so %w", addr, ErrNoSync)
		}
		m.slow = m.slow || slices.Contains(later, m.asking)
	}
	return nil
}

func awaitAll(ctx context.Context, answers []chan struct{}) {
	for _, answer := range answers {
		select {
		case <-answer:
		case <-ctx.Done():
		}
	}
}

// ask is called with mu held.
func (ms *monitors) ask(nc *nats.Conn, addr, id string) *monitor {
	if ms.of == nil {
		ms.of = map[string]*monitor{}
	}
	m := ms.of[addr]
	if m == nil || id != "" && id != m.id {
		m = &monitor{id: id}
		ms.of[addr] = m
	}
	if m.asking == nil && time.Since(m.answered) > m.rest {
		m.asking = make(chan struct{})
		go func() {
			ctx, began, rest := context.Background(), time.Now(), monitorRest
			syncs, err := askMonitor(ctx, &ms.transport, addr, id)
			if err == nil && !syncs {
				if err = verifyMonitor(ctx, &ms.transport, nc, addr); err != nil {
					rest = monitorTimeout // an impostor must not have us call NATS all the time
				}
			}
			ms.mu.Lock()
			defer ms.mu.Unlock()
			close(m.asking)
			*m = monitor{id: m.id, answered: time.Now(), rest: rest, slow: time.Since(began) > monitorPatience, unsafe: err == nil && !syncs}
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
