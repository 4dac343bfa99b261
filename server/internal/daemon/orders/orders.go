// Package orders keeps, on a node's own disk, who has ordered its drain.
//
// A party places its order before it drains, and again once it has. The second is the one that it may rely on: until
// the node has stopped serving, another's order replaces it, as it would one that an undrain has ended.
package orders

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// A System is what a roll needs to know of a host, to be sure that no reboot will cut its clients off.
type System struct {
	Uptime            time.Duration
	DrainsAtShutdown  bool
	ShutdownScheduled bool
	Listeners         []netip.AddrPort // which may be members of the store
}

// A Node is a gateway or a front.
type Node struct {
	System func() System // may be nil

	Boot  string                      // changes when its host boots
	Mode  func() fleet.Mode           // empty if it does not know yet
	Serve func(context.Context) error // undrains it
}

// A Server answers for one node.
type Server struct {
	wire.UnimplementedHostServer
	node Node
	file *file

	mu    sync.Mutex // held throughout a lift, so that no order comes between the decision and the undrain
	noted fleet.Orders
}

// Open reads the orders in a file. If there is none, they are unknown.
func Open(path string, node Node, log *slog.Logger) *Server {
	f := &file{path: path, boot: node.Boot, log: log}
	return &Server{node: node, file: f, noted: f.load()}
}

var (
	errStarting = wire.EncodeFailure(errors.New("it has not reached the store yet"))
	errUnsaved  = wire.EncodeFailure(errors.New("its disk takes no writes, and says that a shutdown drained it, so its next boot would undo this drain; " +
		"mend that disk, or reboot the host, and drain it again"))
)

// Order implements [wire.HostServer].
func (s *Server) Order(_ context.Context, by *wire.Parties) (*wire.HostState, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	mode := s.node.Mode()
	if mode == "" {
		return nil, errStarting
	}
	s.note(s.noted.Standing(mode).With(wire.DecodeOrders(by)...))
	// A bad disk keeps no drain from beginning.
	if mode == fleet.Drained && wire.DecodeOrders(by).Has(fleet.ByOperator) && s.file.blamesShutdown() {
		return nil, errUnsaved
	}
	return &wire.HostState{OrderedBy: wire.EncodeOrders(s.noted.Standing(mode))}, nil
}

// Lift implements [wire.HostServer].
func (s *Server) Lift(ctx context.Context, by *wire.Parties) (*wire.HostState, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	mode, lifted := s.node.Mode(), wire.DecodeOrders(by)
	if mode == "" {
		return nil, errStarting
	}
	left := s.noted.Standing(mode).Without(lifted...)
	// One that serves may have a drain that has yet to choose its targets.
	if len(left) == 0 && (mode != fleet.Serving || s.noted.Has(lifted...)) {
		if err := s.node.Serve(ctx); err != nil {
			return nil, wire.EncodeFailure(err)
		}
	}
	s.note(left)
	return &wire.HostState{OrderedBy: wire.EncodeOrders(left)}, nil
}

// Doubt is for a disk that has been put back to an earlier time. It may lack any order.
func (s *Server) Doubt() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.note(s.noted.With(fleet.ByUnknown))
}

// Describe implements [wire.HostServer].
func (s *Server) Describe(context.Context, *wire.Parties) (*wire.HostState, error) {
	addrs, err := nic.Addrs()
	s.mu.Lock()
	defer s.mu.Unlock()
	state := &wire.HostState{OrderedBy: wire.EncodeOrders(s.noted.Standing(s.node.Mode()))}
	if s.node.System != nil {
		system := s.node.System()
		state.UptimeNs, state.DrainsAtShutdown, state.ShutdownScheduled = int64(system.Uptime), system.DrainsAtShutdown, system.ShutdownScheduled
		for _, at := range system.Listeners {
			if at.Addr().IsGlobalUnicast() {
				state.Listeners = append(state.Listeners, at.String())
			}
		}
	}
	for _, a := range addrs {
		if a.IP.IsGlobalUnicast() {
			state.Addrs = append(state.Addrs, a.IP.String())
		}
	}
	return state, err
}

func (s *Server) note(o fleet.Orders) {
	if !slices.Equal(o, s.noted) || !slices.Equal(o, *s.file.saved.Load()) {
		s.noted = o
		s.file.save(o)
	}
}
