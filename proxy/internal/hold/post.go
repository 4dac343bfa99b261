package hold

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/proxy/internal/pass"
)

// A backend may answer 200 before it has read the events. So that answer counts only once its host has acknowledged them all.

// A posting is a request in progress. Its events either leave or are withdrawn, never both.
type posting struct {
	request
	conn     *backendConn
	state    atomic.Int32
	wrote    int        // bytes; set before written
	answered bool       // the backend has sent something
	written  chan error // once they have left
}

const (
	untouched = iota
	left
	withdrawn
)

// send writes the rest of the request in the background, unless that has left or been withdrawn.
func (o *posting) send(rest []byte) {
	if o.state.CompareAndSwap(untouched, left) {
		if o.leaving != nil {
			o.leaving()
		}
		go func() {
			var err error
			o.wrote, err = o.conn.Write(rest)
			o.written <- err
		}()
	}
}

func (o *posting) withdraw() bool {
	o.state.CompareAndSwap(untouched, withdrawn)
	return o.state.Load() == withdrawn
}

// post returns errUnreachable if the events have not left. An answer that is cut short keeps its status.
func (p *Proxy) post(r request) (answer, error) {
	if idle := p.pool.take(); idle != nil {
		if a, err := p.postOn(idle, r); !errors.Is(err, errUnreachable) || errors.Is(err, os.ErrDeadlineExceeded) {
			return a, err
		}
	}
	return p.postOn(nil, r) // a backend may close an idle connection at any time
}

// postOn makes a connection if it is given none.
func (p *Proxy) postOn(conn *backendConn, r request) (answer, error) {
	text, err := p.format(r)
	if err != nil {
		return answer{}, errFailed.because(err)
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	o, began := &posting{request: r, conn: conn, written: make(chan error, 1)}, time.Now()
	defer awake.AfterFunc(r.patience+r.grace, func() { cancel(errLate) }).Stop()
	defer awake.AfterFunc(r.patience, func() {
		if o.withdraw() {
			cancel(errLate)
		}
	}).Stop()
	if conn == nil {
		if o.conn, err = p.connect(ctx); err != nil {
			return answer{}, errUnreachable.because(err)
		}
	}
	inTime := context.AfterFunc(ctx, func() { _ = o.conn.SetDeadline(time.Unix(1, 0)) })
	a, reusable, err := o.exchange(ctx, text)
	if inTime() && reusable {
		p.pool.keep(o.conn)
	} else if a.sequel == nil {
		_ = o.conn.tcp.Close()
	}
	if a.status != 0 {
		callSeconds.Observe(time.Since(began).Seconds())
	}
	if err == nil && a.status == http.StatusOK && !grip.AcceptsAll(a.header, r.events) {
		a.sequel.close()
		return answer{}, errMalformed.because(errors.New("Content-Bytes-Accepted leaves some of the events, and none is sent again"))
	}
	return a, err
}

// format returns the whole request, which ends with its events.
func (p *Proxy) format(r request) ([]byte, error) {
	out := &http.Request{Method: http.MethodPost, Host: r.socket.Host, Header: r.socket.header()}
	pass.Address(out, p.Backend, string(r.socket.Target))
	if p.sign(out.Header); r.expect {
		out.Header.Set("Expect", "100-continue")
	}
	if len(r.events) > 0 {
		out.Body, out.ContentLength = io.NopCloser(bytes.NewReader(r.events)), int64(len(r.events))
	}
	var text bytes.Buffer
	err := out.Write(&text)
	return text.Bytes(), err
}

func (o *posting) exchange(ctx context.Context, text []byte) (a answer, reusable bool, err error) {
	response, continued, err := o.ask(text) //nolint:bodyclose // Close would read the rest of one that is too long
	if err != nil && (o.withdraw() || o.droppedUnread(err)) {
		return answer{}, false, errUnreachable.because(err)
	} else if err != nil {
		return answer{continued: continued}, false, classify(err)
	}
	a = answer{status: response.StatusCode, header: response.Header, continued: continued}
	a.framed = response.ContentLength >= 0 || len(response.TransferEncoding) > 0
	accepted := a.status == http.StatusOK
	if accepted && (response.ContentLength != 0 || !response.Close) { // it may be about to read them
		o.send(o.events)
	}
	unsent := o.withdraw()
	var rest io.Reader
	if a.body, rest, err = readStart(response); rest != nil && accepted && o.heeded {
		a.sequel = &sequel{conn: o.conn.tcp, body: rest, unparsed: a.body, framed: a.framed, patience: o.patience + o.grace, endTurn: func() {}}
	} else if rest != nil {
		a.body, err = nil, errTooLong
	}
	switch {
	case unsent && accepted && len(a.body) > 0 && !o.expendable: // it crossed their withdrawal
		return answer{}, false, errLate
	case unsent:
		a.unsent, a.premature = true, accepted
		return a, false, err
	case accepted && !o.expendable:
		if err := o.awaitDelivery(ctx); err != nil {
			return answer{}, false, errFailed.because(fmt.Errorf("it answered 200, and did not take the whole request: %w", err))
		}
	case len(o.written) == 0 || <-o.written != nil:
		return a, false, err
	}
	return a, err == nil && rest == nil && !response.Close && a.status >= http.StatusOK, err
}

// droppedUnread is for a request that went without "100 Continue". If the backend's FIN has acknowledged none of it, it had closed before.
// A reset nearly always means that it closed on unread input. That will do for a keep-alive, which is not sent again.
func (o *posting) droppedUnread(err error) bool {
	if o.answered {
		return false
	}
	_ = o.conn.SetWriteDeadline(time.Unix(1, 0))
	reset := errors.Is(errors.Join(err, <-o.written), syscall.ECONNRESET) // the kernel tells only one of them
	switch {
	case o.wrote == 0:
		return true
	case reset:
		return len(o.events) == 0
	}
	return errors.Is(err, io.ErrUnexpectedEOF) && unacknowledged(o.conn.tcp) >= o.wrote
}

// ask returns the head of the final response.
func (o *posting) ask(text []byte) (response *http.Response, continued bool, err error) {
	if !o.expect {
		o.send(text)
	} else if _, err := o.conn.Write(text[:len(text)-len(o.events)]); err != nil {
		return nil, false, err
	} else if o.wait > 0 {
		defer awake.AfterFunc(o.wait, func() { o.send(o.events) }).Stop()
	}
	o.conn.limited.N = maxHeader
	defer func() { o.answered, o.conn.limited.N = o.conn.limited.N < maxHeader, math.MaxInt64 }()
	for {
		response, err = http.ReadResponse(o.conn.in, nil)
		if err != nil && o.conn.limited.N == 0 {
			return nil, continued, errors.New("its answer's headers are over 64 KiB")
		} else if err != nil || response.StatusCode >= http.StatusOK || response.StatusCode == http.StatusSwitchingProtocols {
			return response, continued, err
		} else if response.StatusCode == http.StatusContinue {
			continued = true
			o.send(o.events)
		}
	}
}

// awaitDelivery does not wait for a backend that read before it answered, since its answer acknowledged the request.
func (o *posting) awaitDelivery(ctx context.Context) error {
	if err := <-o.written; err != nil {
		return err
	}
	for {
		if done, err := delivered(o.conn.tcp); done || err != nil {
			return err
		}
		_ = o.conn.tcp.SetLinger(-1) // it has yet to read them, and on some systems a reset would prevent that
		select {
		case <-time.After(owedDelay): // nothing announces an acknowledgement
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
