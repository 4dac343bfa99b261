package backbone

import (
	"context"
	"errors"
	"strconv"

	"github.com/nats-io/nats.go"
)

// NATS gives a fetch to any member of a cluster, and the search for a router to any router. Long after a host
// has lost power, it may still choose that one. So such a question is repeated until somebody answers.

// An inquiry is one such question.
type inquiry struct {
	link    *link
	subject string
	request []byte
	prefix  string // of the subjects of its answers
	inbox   *nats.Subscription
	asked   int
	chosen  string // the subject of the answer that began first
}

func (l *link) newInquiry(subject string, request []byte) (p *inquiry, err error) {
	p = &inquiry{link: l, subject: subject, request: request, prefix: l.nc.NewInbox() + "."}
	p.inbox, err = l.nc.SubscribeSync(p.prefix + "*")
	return p, err
}

func (p *inquiry) close() { _ = p.inbox.Unsubscribe() } // it fails only on a broken link

// ask returns the first message of an answer.
func (p *inquiry) ask() (*nats.Msg, error) {
	for {
		p.asked++
		if err := p.link.nc.PublishRequest(p.subject, p.prefix+strconv.Itoa(p.asked), p.request); err != nil {
			return nil, err
		}
		first, err := p.await()
		if err == nil {
			p.chosen = first.Subject
		}
		if !errors.Is(err, context.DeadlineExceeded) || p.link.ctx.Err() != nil {
			return first, err
		}
	}
}

// await gives up only once a ping has shown that the answer is not merely on its way.
func (p *inquiry) await() (*nats.Msg, error) {
	if p.link.embedded {
		return p.inbox.NextMsgWithContext(p.link.ctx)
	}
	ctx, cancel := context.WithTimeout(p.link.ctx, headStart)
	defer cancel()
	first, err := p.inbox.NextMsgWithContext(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		roundTrip(p.link.ctx, p.link.nc)
		if waiting, _, _ := p.inbox.Pending(); waiting > 0 {
			return p.inbox.NextMsgWithContext(p.link.ctx)
		}
	}
	return first, err
}

// next returns the chosen answer's next message.
func (p *inquiry) next() (*nats.Msg, error) {
	for {
		if m, err := p.inbox.NextMsgWithContext(p.link.ctx); err != nil || m.Subject == p.chosen {
			return m, err
		}
	}
}
