package relay

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/repair"
	"github.com/tidewater/relay/internal/workerlink"
)

// The worker repairs its own sockets, on the agent's word that they are fenced
// and held. The link's goroutine does it, so that orders are obeyed in order.

// repairHost needs CAP_NET_ADMIN and CAP_NET_RAW. There is no link without it.
var repairHost = sync.OnceValues(repair.Open)

func host() *repair.Host {
	h, _ := repairHost()
	return h
}

func (l *listener) dump(m *workerlink.Dump) []*workerlink.Dumped {
	results := make([]*workerlink.Dumped, len(m.GetSockets()))
	for i, cookie := range m.GetSockets() {
		results[i] = &workerlink.Dumped{Failed: reasonUnknown}
		if s := l.lookup(cookie); s == nil {
			continue
		} else if frozen, err := s.dump(m.GetHandoff(), m.GetInsist()); err != nil {
			results[i].Failed = err.Error()
		} else {
			results[i].Frozen, results[i].Failed = frozen, ""
		}
	}
	return results
}

// dump returns a Frozen. It takes mu.
func (s *socket) dump(handoff uint64, insist bool) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gone || !s.parked || handoff != s.handoff {
		return nil, errors.New("the socket was not yielded to this handoff")
	}
	s.fenced = true
	dump := host().Dump
	if insist {
		dump = host().DumpNow
	}
	snapshot, err := dump(s.fd)
	if err != nil {
		return nil, err
	}
	frozen := &workerlink.Frozen{Cargo: &workerlink.Cargo{
		State: s.state, Unread: s.unread, Unflushed: s.unflushed,
		Resumed: s.resumed, WriteClosed: s.writeClosed, Closed: s.closed,
	}}
	if frozen.Socket, err = proto.Marshal(snapshot); err != nil {
		return nil, err
	}
	return proto.Marshal(frozen)
}

// restore makes a dormant socket. Closing it sends nothing.
func (l *listener) restore(m *workerlink.Adopt) (*socket, error) {
	var frozen workerlink.Frozen
	snapshot := &repair.Snapshot{}
	client, clientErr := netip.ParseAddrPort(m.GetClient())
	service, serviceErr := netip.ParseAddrPort(m.GetService())
	err := errors.Join(clientErr, serviceErr, proto.Unmarshal(m.GetFrozen(), &frozen))
	if err == nil {
		err = proto.Unmarshal(frozen.GetSocket(), snapshot)
	}
	if err != nil {
		return nil, fmt.Errorf("malformed snapshot: %w", err)
	}
	// Only the offered flow is fenced.
	if local, remote := snapshot.Ends(); local != service || remote != client {
		return nil, errors.New("malformed snapshot: it is of another connection")
	}
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // it fails only for an unknown clock
	fd, err := host().Restore(snapshot, time.Duration(now.Nano()-m.GetDumpedBy()))
	if err != nil {
		return nil, err
	}
	s := newSocket(l, fd, m.GetSocket(), client, service)
	s.handoff, s.dormant, s.parked, s.checking = m.GetHandoff(), snapshot, true, true
	cargo := frozen.GetCargo()
	s.state, s.unread, s.unflushed = cargo.GetState(), cargo.GetUnread(), cargo.GetUnflushed()
	s.resumed, s.closed = cargo.GetResumed(), cargo.GetClosed()
	s.writeClosed = cargo.GetWriteClosed() || s.closed
	return s, nil
}

// wake puts a parked socket back to work.
func (s *socket) wake() {
	var err error
	if s.dormant != nil {
		err = host().Activate(s.fd, s.dormant)
	} else {
		if s.fenced {
			err = host().Thaw(s.fd)
		}
		repair.Unsuspend(s.fd)
	}
	s.fenced, s.reported, s.dormant = false, false, nil
	if err != nil {
		// Its stream may have a hole now. A reset is the honest outcome.
		s.listener.config.Logger.Error("relay: could not wake a socket, so ending it", "client", s.client, "error", err)
		s.silence()
	}
}

// destroyed reports whether the socket was reset or destroyed, without clearing its error.
func (s *socket) destroyed() bool {
	fds := []unix.PollFd{{Fd: int32(s.fd)}}
	for {
		if _, err := unix.Poll(fds, 0); err != unix.EINTR {
			return err != nil || fds[0].Revents&unix.POLLERR != 0
		}
	}
}

// silence ends the connection without a word to the client.
func (s *socket) silence() {
	if err := repair.Discard(s.fd); err != nil {
		s.listener.config.Logger.Error("relay: could not discard a socket", "client", s.client, "error", err)
	}
}
