package backbone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// A NATS of your own says whether it syncs only at its monitoring port, and a server can restart with another setting at any moment.
// So no earlier answer is proof. A message is confirmed once a majority of the replicas have each said, in one answer, that they sync and that they have it.

const (
	monitorTimeout = 2 * time.Second
	// monitorRest is how long a caller leaves a server alone that has given it no proof.
	monitorRest = 100 * time.Millisecond
	// monitorPatience is how long a caller that has its majority waits to hear whether another server is unfit.
	monitorPatience = 100 * time.Millisecond
	// misnamedRest is how long an address that fails its certificate's check is left alone, while others give the proof. A cluster advertises all that its hosts have.
	misnamedRest = time.Minute
	// monitorMemory is how old an answer may be on which a message is sent.
	monitorMemory = time.Second
	// checkTimeout is how long a start waits for one answer.
	checkTimeout = 5 * time.Second
	maxReasons   = 3
)

// ErrNoSync is wrapped by the error for a NATS of your own that has not shown that it syncs each message before it confirms it.
var ErrNoSync = errors.New("a power loss could take messages that it has confirmed: every server must be listed or advertised, have jetstream { sync_interval: always }, and show that at its monitoring port")

// monitors is what the servers that one connection knows of have last said. Callers share questions.
type monitors struct {
	ctx       context.Context
	nc        *nats.Conn
	log       uint64 // the one whose settings are watched, since another account may have a stream of that name
	room      int64  // the max_file_store that a router wants of each
	transport *http.Transport

	mu       sync.Mutex
	of       map[string]*member // by the address for clients
	answered chan struct{}      // closed by the next answer
}

type member struct {
	report
	err    error
	asked  time.Time // when the question went that has those answers
	asking bool
	slow   bool // nobody waits for it until it has been quick again
}

// A demand is for so many servers that sync, and for a majority of as many replicas as those say there are.
type demand struct {
	servers  int
	log, seq uint64        // which each must have, unless log is zero
	patience time.Duration // for the other servers
	after    time.Time     // no earlier answer counts
}

func newMonitors(ctx context.Context, nc *nats.Conn, log uint64) *monitors {
	ms := &monitors{ctx: ctx, nc: nc, log: log, transport: monitorTransport(nc), of: map[string]*member{}, answered: make(chan struct{})}
	context.AfterFunc(ctx, ms.transport.CloseIdleConnections)
	return ms
}

// check is for a start. It wants proof from every replica that is up, or with no stream yet, from any server.
func (ms *monitors) check(ctx context.Context, stream *jetstream.StreamInfo) error {
	want := demand{servers: 1, patience: monitorTimeout}
	if stream != nil {
		want.log = identity(stream)
		for _, peer := range cmp.Or(stream.Cluster, new(jetstream.ClusterInfo)).Replicas {
			if peer.Current && peer.Active < lease {
				want.servers++
			}
		}
	}
	_, err := ms.await(ctx, want)
	if errors.Is(err, ErrNoSync) && !errors.Is(err, ErrUnfit) {
		return unfit("%w", err)
	}
	return err
}

// awaitSync returns once message seq is on the disks of a majority. With zero, it is once they are known to sync.
// None of that majority has restarted since started.
func (l *link) awaitSync(ctx context.Context, seq uint64) (started time.Time, err error) {
	if l.embedded {
		return started, nil
	}
	want := demand{servers: 1, log: l.log, seq: seq, patience: monitorPatience}
	if seq == 0 {
		want.after = time.Now().Add(-monitorMemory)
	}
	return l.monitors.await(ctx, want)
}

// await fails with ErrUnfit as soon as any server is, and with only ErrNoSync if too few have answered in time.
func (ms *monitors) await(ctx context.Context, want demand) (started time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	for began, impatient := time.Now(), time.After(want.patience); ; {
		started, answered, err := ms.tally(want, began)
		if answered == nil {
			return started, err
		}
		select {
		case <-answered:
		case <-impatient:
			want.patience = 0
		case <-ctx.Done():
			ms.forget()
			return started, err
		case <-ms.ctx.Done():
			return started, errors.Join(nats.ErrConnectionClosed, err)
		}
	}
}

// forget has every server asked again, since the log may have lost replicas since one last answered.
func (ms *monitors) forget() {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	for _, m := range ms.of {
		m.logs = nil
	}
}

// tally asks each server that has yet to meet the demand. If the result may still change, it returns what to wait for.
func (ms *monitors) tally(want demand, began time.Time) (started time.Time, answered <-chan struct{}, err error) {
	servers := ms.nc.Servers() // those that were listed, and those that the cluster has named
	ms.mu.Lock()
	defer ms.mu.Unlock()
	proved := map[string]time.Time{} // when each started, by its ID, since it may have several addresses
	reasons := map[bool][]error{}
	var awaited bool
	for _, server := range servers {
		_, addr, _ := strings.Cut(server, "://")
		if ms.of[addr] == nil {
			ms.of[addr] = new(member)
		}
		m := ms.of[addr]
		if log, has := m.logs[want.log]; m.err == nil && m.id != "" && m.asked.After(want.after) && (want.log == 0 || has && log.State.LastSeq >= want.seq) {
			proved[m.id], want.servers = m.started, max(want.servers, log.Config.Replicas/2+1)
			continue
		}
		fresh, refused := m.asked.After(began), errors.Is(m.err, ErrUnfit)
		if fresh && refused {
			return started, nil, m.err
		}
		if m.err != nil {
			reasons[misnamed(m.err)] = append(reasons[misnamed(m.err)], errors.New(m.err.Error())) // an old refusal must not count as one
		}
		if want.patience > 0 && misnamed(m.err) && time.Since(m.asked) < misnamedRest {
			continue
		}
		m.slow = m.slow || !fresh && want.patience == 0
		awaited = awaited || refused || !fresh && !m.slow
		if !m.asking && (!fresh || m.err == nil || want.patience == 0) { // or the next caller would wait out its rest
			m.asking = true
			go ms.ask(addr, *m, fresh)
		}
	}
	if len(proved) >= want.servers && !awaited {
		return slices.SortedFunc(maps.Values(proved), time.Time.Compare)[want.servers-1], nil, nil
	}
	likeliest := append(reasons[false], reasons[true]...)
	return started, ms.answered, errors.Join(fmt.Errorf("%d of the %d servers needed have given proof, so %w", len(proved), want.servers, ErrNoSync), errors.Join(likeliest[:min(len(likeliest), maxReasons)]...))
}

// ask is told whether its caller has already had an answer that was not enough.
func (ms *monitors) ask(addr string, m member, again bool) {
	if again && m.err != nil {
		time.Sleep(monitorRest)
	} else if again {
		time.Sleep(memberLag / 2)
	}
	m.asked, m.asking = time.Now(), false
	m.report, m.err = ms.read(addr, m.report)
	m.slow = time.Since(m.asked) > monitorPatience
	ms.mu.Lock()
	defer ms.mu.Unlock()
	*ms.of[addr] = m
	close(ms.answered)
	ms.answered = make(chan struct{})
}
