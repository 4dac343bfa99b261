package embedded

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
)

const (
	askTimeout = time.Second
	logPath    = "/log" // where a member says what is on its disk at this moment
)

// A report is what a member says of itself. The zero report says nothing.
type report struct {
	Empty    string   // random, and new each time that it finds itself with no data
	Founders []string // the Empty of each member, if it has founded a cluster since it started

	Cluster uint64  // if it has data
	Waiting *record // what is on its disk, if it has yet to start on that

	Members []uint64 // as far as it knows, if it is running
	Learner bool
	Led     bool    // it knows of a leader
	Leads   *office // if it is that leader
}

func (r report) silent() bool { return r.Empty == "" && r.Cluster == 0 }

// disowns reports whether r is of a running member of the cluster that has no such member.
func (r report) disowns(cluster, member uint64) bool {
	return r.Cluster == cluster && r.Waiting == nil && !slices.Contains(r.Members, member)
}

func (m *member) tell(r report) { m.report.Store(new(func() report { return r })) }

func (m *member) own() report { return (*m.report.Load())() }

func (m *member) serveReports() (io.Closer, error) {
	ln, err := net.Listen("unix", socket(m.Addr, reportPort).Host)
	if err != nil {
		return nil, fmt.Errorf("listen for other members: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(m.own()) })
	mux.HandleFunc(logPath, func(w http.ResponseWriter, _ *http.Request) {
		if log, err := m.disk.read(); err == nil {
			_ = json.NewEncoder(w).Encode(log)
		}
	})
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: mux}
	go func() { _ = server.Serve(ln) }() // it returns only when closed
	return server, nil
}

// survey returns a report for each member by name, this one included.
func (m *member) survey(ctx context.Context) map[string]report {
	reports := map[string]report{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for name, addr := range m.Members {
		asking.Go(func() {
			r := m.own()
			if name != m.Name {
				r = ask[report](ctx, m.asker, addr, "/", askTimeout)
			}
			mu.Lock()
			defer mu.Unlock()
			reports[name] = r
		})
	}
	asking.Wait()
	return reports
}

type asker struct{ *http.Client }

func newAsker(id *pki.Identity) asker {
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return dialMember(ctx, id, addr) }
	return asker{&http.Client{Transport: &http.Transport{DialTLSContext: dial}}}
}

// ask returns zero if there is no answer in time.
func ask[T any](ctx context.Context, a asker, addr netip.Addr, path string, timeout time.Duration) (none T) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint(addr, reportPort).String()+path, nil)
	if err != nil {
		return none
	}
	resp, err := a.Do(request)
	if err != nil {
		return none
	}
	defer resp.Body.Close()
	var answer T
	if json.NewDecoder(resp.Body).Decode(&answer) != nil {
		return none
	}
	return answer
}
