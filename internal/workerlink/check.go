package workerlink

import (
	"context"
	"errors"
	"net"
)

// ErrTooOld says that the agent does not know the question.
var ErrTooOld = errors.New("the agent is too old to say")

// Ask puts a question to the agent at a path.
func Ask(ctx context.Context, agent string, question *Check) (*Checked, error) {
	c, err := new(net.Dialer).DialContext(ctx, "unix", agent)
	if err != nil {
		return nil, err
	}
	link := New(c.(*net.UnixConn))
	defer link.Close()
	defer context.AfterFunc(ctx, func() { _ = link.Close() })()
	_ = link.Send(&Message{Body: &Message_Check{Check: question}}, NoFD) // a failure closes the link
	switch m, _, err := link.Receive(); {
	case ctx.Err() != nil:
		return nil, errors.New("the agent did not answer")
	case err != nil:
		return nil, err
	case m.GetChecked() == nil:
		return nil, ErrTooOld
	default:
		return m.GetChecked(), nil
	}
}
