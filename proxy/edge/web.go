package edge

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/proxy/edge/http1"
)

// A web is what a pair has while it speaks HTTP. Such a pair has a leg only from its first request, and changes it as later ones need.
// It reads a request only when the last response is whole. What it reads and cannot pass on yet it puts back, and that moves with the socket.
type web struct {
	http1.Exchange
	reused  bool // the leg has answered an earlier request, and has said nothing to this one
	closing bool // the client has been sent all that it will be
	wait    wait
	former  string // the backend of the last leg that was dropped, for the access log

	pipelined bool // the next request is waiting, so there is no need to look again
}

// serveHTTP is Ready until an upgrade.
func (p *pair) serveHTTP() error {
	p.heedMarks()
	in, out := buffers.Get().(*[bufferSize]byte), buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(in)
	defer buffers.Put(out)
	for range buffersPerTurn {
		answered, err := p.passResponse(in[:], out[:0])
		if err != nil {
			return err
		} else if p.web.Stage == http1.Upgraded {
			p.web.wait.stop()
			p.web = nil
			break
		}
		asked, err := p.passRequest(in[:], out[:0])
		if err != nil {
			return err
		} else if !answered && !asked {
			return p.rest()
		}
	}
	p.client.conn.Wake()
	return nil
}

// read returns what a side has sent. Its error is nil if more may be there already, ErrWouldBlock, ErrMoving, or io.EOF for any end.
// The caller puts back what it does not take.
func (p *pair) read(from *side, buffer []byte) ([]byte, error) {
	n, err := fill(buffer, from.conn)
	switch {
	case errors.Is(err, relay.ErrMoving):
		from.conn.Unread(buffer[:n])
		return nil, err
	case errors.Is(err, relay.ErrWouldBlock) && !from.silent, err == nil:
		return buffer[:n], err
	}
	from.failed = from.failed || !errors.Is(err, io.EOF) // the kernel says so only once
	return buffer[:n], io.EOF
}

// forward gives one side what became of the start of the other's input, and puts the rest back.
func (p *pair) forward(from, to *side, in []byte, took int, out []byte) {
	if len(out) > 0 && !to.failed {
		_, err := to.conn.Write(out)
		to.failed = err != nil
	}
	if took > 0 {
		from.spoke = true
		from.heard.Renew(&p.listener.edge.clock)
		p.count(from, took)
	}
	if took < len(in) {
		from.conn.Unread(in[took:])
	}
}

// passRequest reports whether it has got anywhere.
func (p *pair) passRequest(buffer, out []byte) (bool, error) {
	w, client := p.web, &p.client
	waits := w.Stage != http1.Idle && !w.Sending() // for the response
	switch {
	case client.ended, waits && w.pipelined, w.Sending() && (p.leg.failed || p.leg.conn.Backlog() > 0):
		client.failed = client.failed || client.socket.Failed()
		client.ended = client.ended || client.failed && (waits || p.leg.failed)
		return false, nil
	}
	in, end := p.read(client, buffer)
	if errors.Is(end, relay.ErrMoving) {
		return false, end
	}
	var took int
	var err error
	switch {
	case w.closing:
		took = len(in)
	case waits:
		w.pipelined = len(in) > 0
	case w.Stage == http1.Idle:
		out, took, err = p.beginRequest(out, in, errors.Is(end, io.EOF))
	default:
		out, took, err = w.PassRequest(out, in)
	}
	if refusal, ok := errors.AsType[http1.Refusal](err); ok {
		p.refuse(refusal)
		return true, nil
	} else if err != nil { // it must move before it can dial
		client.conn.Unread(in)
		return false, err
	}
	if p.forward(client, &p.leg, in, took, out); w.Stage == http1.Answered && !w.Sending() {
		p.hangUp()
	}
	if took > 0 || !errors.Is(end, io.EOF) || w.pipelined && !client.failed {
		return took > 0, nil
	}
	if client.ended = true; w.Stage == http1.Idle || w.Stage == http1.Answered {
		p.hangUp()
	} else if !client.failed {
		p.leg.failed = p.leg.failed || passEnd(client, &p.leg) != nil // so that a backend learns when a client gives up waiting
	}
	return true, nil
}

// beginRequest is PassRequest for a request that has yet to be routed.
func (p *pair) beginRequest(out, in []byte, isAll bool) (_ []byte, took int, err error) {
	w := p.web
	request, took, err := http1.ReadRequest(in)
	if request == nil {
		if took < len(in) {
			w.wait.begin(forHead, p.listener.edge.maxHeadTime, p)
		}
		return out, took, err
	}
	if !isAll && len(in) < bufferSize && request.IsArriving(bufferSize) {
		if w.wait.begin(forBody, p.listener.edge.maxBodyTime, p); !w.wait.limit.Passed() {
			return out, 0, nil
		}
	}
	w.wait.stop()
	if err := p.route(request); err != nil {
		return out, 0, err
	}
	p.listener.metrics.requests.Inc()
	out = w.Begin(out, request, http1.Origin{Addr: addrOf(p.client.conn).Addr(), Secure: p.endsTLS()})
	out, more, err := w.PassRequest(out, in[took:])
	return out, took + more, err
}

// passResponse reports whether it has got anywhere.
func (p *pair) passResponse(buffer, out []byte) (bool, error) {
	w, leg := p.web, &p.leg
	if leg.conn == nil || leg.ended || w.Stage != http1.Idle && (p.client.failed || p.client.conn.Backlog() > 0) {
		return false, nil
	}
	in, end := p.read(leg, buffer)
	switch ended := errors.Is(end, io.EOF); {
	case errors.Is(end, relay.ErrMoving):
		return false, end
	case len(in) == 0 && !ended:
		return false, nil
	case w.Stage == http1.Idle: // it has closed, or has answered what nobody asked
		p.dropLeg()
		return true, nil
	case w.Stage == http1.Answered: // the same, while a body that it has accepted goes on
		p.endResponse()
		return true, nil
	}
	w.reused = w.reused && len(in) == 0
	out, took, err := w.PassResponse(out, in)
	p.forward(leg, &p.client, in, took, out)
	switch {
	case err != nil:
		p.listener.badResponses.Do(func() {
			slog.Warn("a backend's response is malformed", "listen", p.listener.name, "backend", p.backend.Load().Address(), "error", shorten(err.Error()))
		})
		p.refuse(http1.Refusal{Status: http.StatusBadGateway, Why: "the backend's response is malformed"})
	case w.Stage == http1.Upgraded:
		leg.ended = leg.failed && errors.Is(end, io.EOF) // or the next read would take that reset for a FIN
	case w.Stage == http1.Answered && w.Accepted && w.Sending() && !p.client.ended:
		// The backend may go on reading, and the client has been told that all is well.
	case w.Stage == http1.Answered:
		p.endExchange(took < len(in))
	case took == 0 && errors.Is(end, io.EOF):
		p.endResponse()
	default:
		return took > 0, nil
	}
	return true, nil
}

func (p *pair) endExchange(spokeOn bool) {
	w := p.web
	if w.EndsClient || p.client.ended {
		p.hangUp()
	} else if w.EndsBackend || spokeOn || p.leg.failed || p.leg.conn.Backlog() > 0 {
		p.dropLeg()
	}
	w.Exchange, w.pipelined = http1.Exchange{}, false
}

// endResponse is for a backend that has ended its connection, and not its response.
func (p *pair) endResponse() {
	switch w := p.web; {
	case w.Stage >= http1.Answering && (p.leg.failed || w.Accepted && w.Sending()): // a clean end would say that it had the whole body
		p.leg.ended, p.leg.failed = true, true
	case w.Stage == http1.Answering: // the response ends so, or its own length shows that it is cut short
		p.client.failed = p.client.failed || passEnd(&p.leg, &p.client) != nil
		p.beginClosing()
	case w.reused, p.client.ended:
		// The request has crossed the close of an idle connection. A client expects that, and knows whether it may send the request again.
		p.hangUp()
	default:
		p.noteEnd(&p.leg)
		p.refuse(http1.Refusal{Status: http.StatusBadGateway, Why: "the backend closed the connection without a response"})
	}
}

// refuse answers in the backend's place. If the response has begun, all that it can do is to cut that short.
func (p *pair) refuse(r http1.Refusal) {
	httpErrors.WithLabelValues(p.listener.name, strconv.Itoa(r.Status)).Inc()
	if r.Status == http.StatusBadGateway {
		p.marks.Or(wasFailedByBackend)
	}
	if p.web.Stage >= http1.Answering {
		p.leg.ended, p.leg.failed = true, true
		return
	}
	_, _ = p.client.conn.Write(r.Response()) // hangUp finds out
	p.hangUp()
}

// hangUp ends the client's stream cleanly.
func (p *pair) hangUp() {
	if !p.web.closing {
		p.client.socket.ResetOnClose(false)
		p.client.failed = p.client.failed || p.client.conn.CloseWrite() != nil
		p.beginClosing()
	}
}

// beginClosing has the client's input dropped until it ends too, since a reset could keep the client from reading its response.
func (p *pair) beginClosing() {
	p.dropLeg()
	p.web.closing, p.web.Exchange, p.web.pipelined, p.leg.ended = true, http1.Exchange{}, false, true
}

// rest is for a pair that can get no further just now.
func (p *pair) rest() error {
	switch hasLeg := p.leg.conn != nil; {
	case p.web.closing && p.client.ended:
		return io.EOF
	case p.client.failed && !hasLeg:
		p.client.socket.Reset()
		return errReset
	case p.client.failed || p.leg.failed && p.leg.ended:
		return p.passFailure()
	}
	return p.heedWait()
}
