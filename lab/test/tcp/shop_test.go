package tcp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/relaytls"
	"github.com/tidewater/relay/relayws"
)

// Each stack has a port of its own, after servicePort.
var stacks = []struct{ tls, ws bool }{{}, {tls: true}, {ws: true}, {true, true}}

// A shop is the workers' side of TestNoEndingLosesInputOrOutput.
type shop struct {
	*world
	t              *testing.T
	source, target string
	counters       map[string][]*counter // by gateway
	customers      sync.Map              // by port
	refusing       atomic.Bool
}

// A counter is one worker's listener.
type counter struct {
	relay.Listener
	gone atomic.Bool // a drain or Retire has said that it may be switched off
}

func newShop(t *testing.T) *shop {
	s := &shop{world: newWorld(t, 1), t: t, source: "gw1", target: "gw2", counters: map[string][]*counter{}}
	s.openCounters("gw1")
	s.openCounters("gw2")
	return s
}

func (s *shop) openCounters(gateway string) {
	before := s.gateway(gateway).Listeners
	agent, err := s.AgentSocket(gateway)
	check(s.t, err)
	config := relay.ListenConfig{Agent: agent, Logger: slog.New(slog.DiscardHandler), Control: func(_, _ string, raw syscall.RawConn) error {
		// So that the download blocks.
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 64<<10) })
	}}
	s.counters[gateway] = nil
	for i, stack := range stacks {
		c := &counter{}
		check(s.t, s.Enter(gateway, func() (err error) {
			c.Listener, err = config.Listen("tcp", fmt.Sprint(":", servicePort+1+i))
			return err
		}))
		if config, _ := layertest.Configs(); stack.tls {
			c.Listener = relaytls.NewListener(c.Listener, config)
		}
		if stack.ws {
			c.Listener = relayws.NewListener(c.Listener, relayws.Config{})
		}
		s.t.Cleanup(func() { c.Close() })
		c.CheckState(func([]byte) error {
			if s.refusing.Load() {
				return errors.New("not now")
			}
			return nil
		})
		go func() { _ = relay.Serve(c, func(conn relay.Conn) { s.serve(c, conn) }) }()
		s.counters[gateway] = append(s.counters[gateway], c)
	}
	eventually(s.t, "the workers linked", func() bool { return s.gateway(gateway).Listeners >= before+len(stacks) })
}

// replaceWorkers starts new workers on the source, and stops the old ones.
func (s *shop) replaceWorkers(stop func(*counter) error) {
	old, stopped := s.counters[s.source], make(chan error)
	s.openCounters(s.source)
	for _, c := range old {
		go func() { stopped <- stop(c) }()
	}
	for range old {
		check(s.t, <-stopped)
	}
}

// drain swaps source and target. A drain may fail while an agent is away or a target refuses.
func (s *shop) drain() {
	eventually(s.t, "a drain ended", func() bool { return s.Relay("drain", s.source).Code == 0 })
	s.setGone(true)
	time.Sleep(10 * orderTime) // in which a handler that was left behind would read on
	s.setGone(false)
	s.MustRelay("undrain", s.source)
	s.source, s.target = s.target, s.source
}

func (s *shop) setGone(gone bool) {
	for _, c := range s.counters[s.source] {
		c.gone.Store(gone)
	}
}

// serve has as its state how many orders it has read, and whether it has written the download.
func (s *shop) serve(at *counter, conn relay.Conn) {
	found, _ := s.customers.Load(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Port())
	c, state := found.(*customer), []byte{0, 0}
	copy(state, conn.State())
	if c.ending.flooded && state[1] == 0 {
		<-c.begun
		if state[1] = 1; !c.ending.reads {
			_ = conn.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		}
		_, _ = conn.Write(download)
	}
	for order := make([]byte, 2); int(state[0]) < orders; state[0]++ {
		n, err := io.ReadFull(conn, order)
		if errors.Is(err, relay.ErrMoving) {
			conn.Unread(order[:n])
			err = conn.Handoff(state)
			if err == nil {
				return
			}
		}
		if err != nil || binary.BigEndian.Uint16(order) != uint16(state[0]) || at.gone.Load() {
			c.served <- fmt.Errorf("order %d was %v (%w); its worker was said to be empty: %v", state[0], order, err, at.gone.Load())
			return
		}
		if time.Sleep(orderTime); !c.ending.flooded {
			_, _ = conn.Write([]byte("tick")) // which fails once the customer has left
		}
	}
	c.served <- nil
}
