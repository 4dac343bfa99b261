package sabotage

import (
	"encoding/json"
	"io"
	"net"
)

// An Order tells one agent what is to go wrong. It holds until it is lifted or
// the agent ends.
type Order struct {
	// Until the agent has performed the step Begin, it only leaves out LoseEarly.
	Begin, LoseEarly Step

	Lose Step  // is left out, as if lost on the way
	At   Point // is where the agent kills itself
	Hang bool  // it waits there instead, until the order is lifted
}

func controlPath(agentSocket string) string { return agentSocket + ".sabotage" }

// A Trap is an order in force.
type Trap struct {
	conn          *net.UnixConn
	sprung, ended chan struct{}
}

// Set gives an order to the agent whose workers' socket is at agentSocket.
func Set(agentSocket string, o Order) (*Trap, error) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: controlPath(agentSocket)})
	if err != nil {
		return nil, err
	}
	if err = json.NewEncoder(conn).Encode(o); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	t := &Trap{conn, make(chan struct{}), make(chan struct{})}
	go func() {
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			close(t.sprung)
		}
		close(t.ended)
		// Or the collector would close the link of a trap that is never lifted, and its agent would go on.
		_, _ = io.Copy(io.Discard, conn)
	}()
	return t, nil
}

// Sprung is closed when the agent reaches the order's point.
func (t *Trap) Sprung() <-chan struct{} { return t.sprung }

// Lift ends the order, and reports whether the agent reached its point.
func (t *Trap) Lift() (sprung bool) {
	defer t.conn.Close()
	_ = t.conn.CloseWrite()
	<-t.ended
	select {
	case <-t.sprung:
		return true
	default:
		return false
	}
}
