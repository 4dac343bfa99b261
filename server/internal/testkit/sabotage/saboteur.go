package sabotage

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Saboteur carries out orders inside an agent. It is safe for concurrent use.
type Saboteur struct {
	mu     sync.Mutex
	order  Order
	giver  net.Conn
	lifted chan struct{}

	loans   loans
	carried []steering.Flow // by the handoff of the latest action
	caught  []steering.Flow // by the handoff that had the order's Port
}

// Listen takes orders for the rest of the process's life.
func (s *Saboteur) Listen(agentSocket string) error {
	_ = os.Remove(controlPath(agentSocket)) // the last agent's, if there was one
	ln, err := net.Listen("unix", controlPath(agentSocket))
	if err != nil {
		return err
	}
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			s.obey(conn)
		}
	}()
	return nil
}

func (s *Saboteur) obey(giver net.Conn) {
	defer giver.Close()
	var o Order
	if json.NewDecoder(giver).Decode(&o) != nil {
		return
	}
	s.mu.Lock()
	s.order, s.giver, s.lifted, s.caught = o, giver, make(chan struct{}), nil
	_, _ = giver.Write([]byte{0})
	s.mu.Unlock()

	_, _ = io.Copy(io.Discard, giver)
	close(s.lifted)
	s.mu.Lock()
	s.order = Order{}
	s.mu.Unlock()
}

// Loses reports whether a step is to be left out.
func (s *Saboteur) Loses(step Step) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.order.Begin != "" {
		return step == s.order.LoseEarly
	}
	return step == s.order.Lose
}

// Note must be told of each action, before its first point is passed.
func (s *Saboteur) Note(action handoff.Action) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.carried = s.loans.note(action)
}

func (s *Saboteur) hasPort() bool {
	return s.order.Port == 0 || slices.ContainsFunc(s.carried, func(f steering.Flow) bool { return f.Service.Port() == s.order.Port })
}

// Awaits reports whether passing p would stop the agent.
func (s *Saboteur) Awaits(p Point) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.order.Begin == "" && p == s.order.At && s.hasPort()
}

// Pass stops the agent if that is the order for p. A hang keeps the lock, so
// that every other step waits too.
func (s *Saboteur) Pass(p Point) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasPort() {
		return
	}
	if s.order.Port != 0 {
		s.caught = s.carried
	}
	if p == s.order.Begin.After() {
		s.order.Begin, s.order.Port = "", 0
		return
	}
	if s.order.Begin != "" || p != s.order.At {
		return
	}
	_ = json.NewEncoder(s.giver).Encode(s.caught)
	if !s.order.Hang {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
	<-s.lifted
	s.order = Order{}
}
