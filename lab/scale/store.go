package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/labaccess"
	"github.com/tidewater/relay/server/lab"
)

// StoreWork is what etcd says that it has done.
type StoreWork struct {
	Writes       float64 `json:"writes"` // of a key
	BytesWritten float64 `json:"bytes_written"`
	Requests     float64 `json:"requests"`   // every message from a client
	BytesSent    float64 `json:"bytes_sent"` // answers and watches
	leads        float64 // 1 or 0
}

// workBetween adds up the members that had power at both times.
func workBetween(earlier, later map[string]StoreWork) (sum StoreWork) {
	for name, w := range later {
		if was, ok := earlier[name]; ok {
			// Every member makes every write.
			sum.Writes, sum.BytesWritten = max(sum.Writes, w.Writes-was.Writes), max(sum.BytesWritten, w.BytesWritten-was.BytesWritten)
			sum.Requests, sum.BytesSent = sum.Requests+w.Requests-was.Requests, sum.BytesSent+w.BytesSent-was.BytesSent
		}
	}
	return sum
}

func (r *run) connect(ctx context.Context) (err error) {
	if r.machines, err = lab.Open(r.fleet.Name); err != nil {
		return err
	}
	if r.store, err = r.dialStore(); err != nil {
		return err
	}
	return insist(ctx, func() (err error) { r.layout, err = r.store.Layout(ctx); return err })
}

func (r *run) dialStore() (*store.Store, error) {
	access, err := labaccess.Read(r.fleet.Name)
	if err != nil {
		return nil, err
	}
	id, err := pki.Load(access.Certs)
	if err != nil {
		return nil, err
	}
	return store.Connect(access.Stores, id, access.Dial)
}

// insist is for steps that are not measured, and may meet an election or a host that is still booting.
func insist(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return store.Retry(ctx, try)
}

// owners returns each bucket's.
func (r *run) owners(ctx context.Context) (owners []steering.Peer, err error) {
	var census placement.Census
	err = insist(ctx, func() (err error) { census, _, err = r.store.Census(ctx, r.layout.Buckets); return err })
	for _, o := range census.Ownerships(r.layout.Buckets) {
		owners = append(owners, o.Owner)
	}
	return owners, err
}

func (r *run) storeLeader(ctx context.Context) (leader string, err error) {
	err = insist(ctx, func() error {
		all, err := r.storeWork(ctx)
		for leader = range all {
			if all[leader].leads == 1 {
				return nil
			}
		}
		return cmp.Or(err, errors.New("the store has no leader"))
	})
	return leader, err
}

// storeWork reads the metrics of each member that has power.
func (r *run) storeWork(ctx context.Context) (_ map[string]StoreWork, err error) {
	all := map[string]StoreWork{}
	for _, node := range r.lab.Role(lab.Store) {
		if hasPower := node.Enter(func() error { return nil }) == nil; hasPower && err == nil {
			all[node.Name], err = r.workOf(ctx, node)
		}
	}
	return all, err
}

func (r *run) workOf(ctx context.Context, node lab.NodeStatus) (w StoreWork, err error) {
	resp, err := r.askStore(ctx, node, "/metrics")
	if err != nil {
		return w, err
	}
	defer resp.Body.Close()
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	if err != nil {
		return w, err
	}
	for name, sum := range map[string]*float64{
		"etcd_server_is_leader":                       &w.leads,
		"etcd_mvcc_put_total":                         &w.Writes,
		"etcd_debugging_mvcc_total_put_size_in_bytes": &w.BytesWritten,
		"grpc_server_msg_received_total":              &w.Requests,
		"etcd_network_client_grpc_sent_bytes_total":   &w.BytesSent,
	} {
		if families[name] == nil {
			return w, fmt.Errorf("the store has no metric %s", name)
		}
		for _, m := range families[name].Metric {
			*sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
		}
	}
	return w, nil
}

func (r *run) askStore(ctx context.Context, node lab.NodeStatus, path string) (*http.Response, error) {
	id, err := pki.Load(filepath.Join(r.lab.Dir, "operator"))
	if err != nil {
		return nil, err
	}
	client := http.Client{Timeout: time.Minute, Transport: &http.Transport{
		TLSClientConfig: id.Client(), DisableKeepAlives: true,
		DialContext: func(ctx context.Context, network, addr string) (conn net.Conn, err error) {
			err = node.Enter(func() error { conn, err = new(net.Dialer).DialContext(ctx, network, addr); return err })
			return conn, err
		},
	}}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+store.HostPort(node.Addrs[0].String())+path, nil)
	if err != nil {
		return nil, err
	}
	return client.Do(req)
}
