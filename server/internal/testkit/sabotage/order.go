package sabotage

import (
	"encoding/json"
	"errors"
	"io"
	"net"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// An Order tells one agent what is to go wrong. It holds until it is lifted or
// the agent ends.
type Order struct {
	// Until the agent has performed the step Begin, it only leaves out LoseEarly.
	Begin, LoseEarly Step

	Lose Step  // is left out, as if lost on the way
	At   Point // is where the agent kills itself
	Hang bool  // it waits there instead, until the order is lifted

	// With a Port, Begin or else At counts only in a handoff that carries a connection to it. Without one any handoff
	// will do, though several run at once, and one may have left all its connections behind.
	// That step must be a message, or a write to the handoff's record, such as "commit".
	Port uint16
}

func controlPath(agentSocket string) string { return agentSocket + ".sabotage" }

// A Trap is an order in force.
type Trap struct {
	conn          *net.UnixConn
	sprung, ended chan struct{}
	carried       []steering.Flow
}

// Set gives an order to the agent whose workers' socket is at agentSocket.
func Set(agentSocket string, o Order) (*Trap, error) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: controlPath(agentSocket)})
	if err != nil {
		return nil, err
	}
	agent, err := processAt(conn)
	if err != nil {
		conn.Close()
		return nil, err
	}
	if err = json.NewEncoder(conn).Encode(o); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	if err != nil {
		conn.Close()
		unix.Close(agent)
		return nil, err
	}
	t := &Trap{conn: conn, sprung: make(chan struct{}), ended: make(chan struct{})}
	go func() {
		if json.NewDecoder(conn).Decode(&t.carried) == nil {
			if !o.Hang {
				awaitExit(agent)
			}
			close(t.sprung)
		}
		unix.Close(agent)
		close(t.ended)
		// Or the collector would close the link of a trap that is never lifted, and its agent would go on.
		_, _ = io.Copy(io.Discard, conn)
	}()
	return t, nil
}

// processAt returns a pidfd for the other end of conn.
func processAt(conn *net.UnixConn) (int, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *unix.Ucred
	reached := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err = errors.Join(reached, err); err != nil {
		return 0, err
	}
	return unix.PidfdOpen(int(peer.Pid), 0)
}

// awaitExit is needed since a dying agent leaves the lab's list of processes before it lets go of its devices.
func awaitExit(pidfd int) {
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, -1)
	}
}

// Sprung is closed when the agent hangs at the order's point, or has exited there.
func (t *Trap) Sprung() <-chan struct{} { return t.sprung }

// Carried returns the connections of the handoff that an order with a Port has caught. The trap must have sprung.
func (t *Trap) Carried() []steering.Flow { return t.carried }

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
