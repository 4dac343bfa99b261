package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/control/wire"
)

// ListenerStatus is what the fleet's edges say of one listener, as of a second ago.
type ListenerStatus struct {
	Listen   string           `json:"listen"`
	Gateways []string         `json:"gateways"`
	Backends []*BackendStatus `json:"backends"`
}

// BackendStatus is the same for one backend of one route.
type BackendStatus struct {
	Route       string   `json:"route,omitempty"`
	Addr        string   `json:"addr"`
	Health      string   `json:"health"` // "up", "unchecked", "retired", or "down" if any process says so
	Backup      bool     `json:"backup,omitempty"`
	Connections int      `json:"connections"` // from every listener
	Gateways    []string `json:"gateways"`    // that list it
	DownOn      []string `json:"down_on,omitempty"`
}

// healths are in the order in which one process's word outweighs another's.
var healths = []string{"unchecked", "up", "retired", "down"}

var healthNames = map[workerlink.BackendReport_Health]string{
	workerlink.BackendReport_UP: "up", workerlink.BackendReport_RETIRED: "retired", workerlink.BackendReport_DOWN: "down",
}

// listeners asks the gateways that have answered. One that now fails to is given that as a trouble.
func (c *Client) listeners(ctx context.Context, gateways []GatewayStatus) []ListenerStatus {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	said := make([]*wire.ProxyReports, len(gateways))
	_ = Each(gateways, func(i int, g GatewayStatus) error {
		if g.Listeners == 0 {
			return nil
		}
		err := c.agents.Call(g.Addr, func(conn grpc.ClientConnInterface) (err error) {
			said[i], err = wire.NewAgentClient(conn).Proxies(ctx, &wire.Empty{}, grpc.MaxCallRecvMsgSize(workerlink.MaxMessage))
			return err
		})
		if err != nil && status.Code(err) != codes.Unimplemented {
			gateways[i].Trouble = troubles(g.Trouble, "its agent did not say which backends it has ("+status.Convert(err).Message()+")")
		}
		return nil
	})
	return mergeReports(gateways, said)
}

func mergeReports(gateways []GatewayStatus, said []*wire.ProxyReports) (all []ListenerStatus) {
	type row struct{ listen, route, addr string }
	listeners, rows, connections := map[string]*ListenerStatus{}, map[row]*BackendStatus{}, map[string]int{}
	for i, g := range gateways {
		for _, proxy := range said[i].GetReports() {
			listen := proxy.Report.GetListen()
			listeners[listen] = cmp.Or(listeners[listen], &ListenerStatus{Listen: listen, Backends: []*BackendStatus{}})
			l := listeners[listen]
			l.Gateways = addLast(l.Gateways, g.Name)
			for _, b := range proxy.Report.GetBackends() {
				at := row{listen, b.Route, b.Address}
				if rows[at] == nil {
					rows[at] = &BackendStatus{Route: b.Route, Addr: b.Address, Backup: b.Backup, Health: healths[0]}
					l.Backends = append(l.Backends, rows[at])
				}
				rows[at].add(g.Name, b)
			}
		}
		countConnections(said[i], connections)
	}
	for at, b := range rows {
		b.Connections = connections[at.addr]
	}
	for _, listen := range slices.SortedFunc(maps.Keys(listeners), shorterFirst) {
		all = append(all, *listeners[listen])
	}
	return all
}

func (s *BackendStatus) add(gateway string, b *workerlink.BackendReport) {
	if health := healthNames[b.Health]; slices.Index(healths, health) > slices.Index(healths, s.Health) {
		s.Health = health
	}
	if s.Gateways = addLast(s.Gateways, gateway); b.Health == workerlink.BackendReport_DOWN {
		s.DownOn = addLast(s.DownOn, gateway)
	}
}

// countConnections takes each process's number once, though all its routes to that backend give it.
func countConnections(said *wire.ProxyReports, byAddr map[string]int) {
	type source struct {
		pid  uint32
		addr string
	}
	counted := map[source]bool{}
	for _, proxy := range said.GetReports() {
		for _, b := range proxy.Report.GetBackends() {
			if s := (source{proxy.Pid, b.Address}); !counted[s] {
				counted[s], byAddr[b.Address] = true, byAddr[b.Address]+int(b.Connections)
			}
		}
	}
}

func addLast(names []string, name string) []string {
	if len(names) > 0 && names[len(names)-1] == name {
		return names
	}
	return append(names, name)
}
