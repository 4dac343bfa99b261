package agent

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/flat"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// flatMark begins a frozen group, and a ticket.
const flatMark = 0

// A frozenGroup is what travels as a [handoff.Conn]'s Snapshot.
type frozenGroup struct {
	user    string // only a worker of this user's, or of root's, may be given it
	sockets []frozenSocket
}

type frozenSocket struct {
	state *repair.Snapshot
	cargo *workerlink.Cargo
}

// usualSnapshot is room for a snapshot's fields and some ten options, without its queues.
const usualSnapshot = 288

// append adds the mark, the user, and then each socket's state and cargo.
func (g frozenGroup) append(buf []byte) []byte {
	c := flat.Writer(append(buf, flatMark))
	c.String(&g.user)
	flat.Length(&c, &g.sockets)
	for _, s := range g.sockets {
		c.AppendBytes(s.state.Append)
		c.AppendBytes(func(buf []byte) []byte {
			buf, _ = proto.MarshalOptions{}.MarshalAppend(buf, s.cargo) // it has no field that can fail
			return buf
		})
	}
	return c.Written()
}

// decode leaves the sockets' queues in data.
func (g *frozenGroup) decode(data []byte) (err error) {
	if len(data) > 0 && data[0] == flatMark {
		err = g.decodeFlat(data[1:])
	} else {
		err = errors.New("it lacks its mark")
	}
	if err == nil && g.user == "" {
		err = errors.New("it names no user")
	}
	if err != nil && !errors.Is(err, repair.ErrMalformed) {
		err = fmt.Errorf("%w: %w", repair.ErrMalformed, err)
	}
	return err
}

func (g *frozenGroup) decodeFlat(data []byte) error {
	c := flat.Reader(data)
	c.String(&g.user)
	flat.Length(&c, &g.sockets)
	for i := range g.sockets {
		var state, cargo []byte
		c.Bytes(&state)
		c.Bytes(&cargo)
		both := new(struct {
			state repair.Snapshot
			cargo workerlink.Cargo
		})
		g.sockets[i] = frozenSocket{&both.state, &both.cargo}
		if err := errors.Join(both.state.Decode(state), proto.UnmarshalOptions{Merge: true}.Unmarshal(cargo, &both.cargo)); err != nil {
			return err
		}
	}
	return c.End()
}
