package hold

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
)

// An answer is the backend's response to some events.
type answer struct {
	status int
	header http.Header
	body   []byte
}

// call posts events for one WebSocket. Only after errUnreachable is it safe to post them again.
func (p *Proxy) call(s *socketState, events []byte) (answer, error) {
	if err := p.awaitTurn(nil); err != nil {
		return answer{}, err
	}
	return p.callInTurn(s, events, func() {})
}

// callInTurn is call after awaitTurn. It calls leaving before any of the events do.
func (p *Proxy) callInTurn(s *socketState, events []byte, leaving func()) (_ answer, err error) {
	defer func() { p.endTurn(err) }()
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	late := awake.AfterFunc(p.Timeout, func() { cancel(errLate) })
	defer late.Stop()
	// The backend has its whole time once it has asked for the events, however long they waited.
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got100Continue: func() { late.Reset(p.Timeout) }})
	target := strings.TrimSuffix(p.Backend.String(), "/") + string(s.Target)
	request, err := http.NewRequest(http.MethodPost, target, nil)
	if err != nil {
		return answer{}, err
	}
	request.Host, request.Header = s.Host, s.header()
	request.Header.Set("Grip-Sig", p.signature())
	began := time.Now()
	response, err := p.send(ctx, request, events, leaving)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	body, err := p.readBody(response)
	callSeconds.Observe(time.Since(began).Seconds())
	return answer{response.StatusCode, response.Header, body}, err
}

func (a answer) events() ([]grip.Event, error) {
	if a.status != http.StatusOK {
		return nil, errFailed.because(fmt.Errorf("status %d", a.status))
	}
	events, err := grip.ParseEvents(a.body)
	if err != nil {
		return nil, errMalformed.because(err)
	}
	return events, nil
}

// The header is kept as text, which takes a fraction of the memory.
func (s *socketState) header() http.Header {
	h, _ := textproto.NewReader(bufio.NewReaderSize(io.MultiReader(bytes.NewReader(s.Header), strings.NewReader("\r\n")), 512)).ReadMIMEHeader()
	if h == nil {
		return http.Header{}
	}
	return http.Header(h)
}

func (s *socketState) setHeader(h http.Header) {
	var text bytes.Buffer
	_ = h.Write(&text) // a Buffer cannot fail
	s.Header = bytes.Clone(text.Bytes())
}

// setMeta has later requests carry a value. An empty one removes it.
func (s *socketState) setMeta(name, value string) error {
	if strings.ContainsFunc(value, func(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f }) {
		return errMalformed.because(errors.New("metadata cannot hold control characters"))
	}
	h := s.header()
	if h.Del("Meta-" + name); value != "" {
		h.Set("Meta-"+name, value)
	}
	if s.setHeader(h); len(s.Header) > 2*maxHeader {
		return errMalformed.because(errors.New("the connection's headers and metadata are over 128 KiB"))
	}
	return nil
}
