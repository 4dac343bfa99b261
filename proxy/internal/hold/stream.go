package hold

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/proxy/internal/pass"
	"github.com/tidewater/relay/relaytls"
)

// A stream is a response that stays open. It is its connection's last, so net/http has no more to do with it.
type stream struct {
	outbox
	streamState        // under the lock
	output      output // likewise; for Stop
}

// lookBefore waits long only for a request that asks for a stream, or that may become one and cannot be made again.
func (p *Proxy) lookBefore(r *http.Request) sighting {
	if r.Header.Get("Accept") == "text/event-stream" {
		return p.look(longPatience, nil)
	} else if !canRepeat(r) && p.holdsUnrepeatable.Load() {
		return p.look(shortPatience, nil)
	}
	return p.look(plainPatience, nil)
}

func canRepeat(r *http.Request) bool { return r.Method == http.MethodGet && r.ContentLength == 0 }

// serveRequest passes a request on, and its response back, unless that says to hold.
func (p *Proxy) serveRequest(w http.ResponseWriter, r *http.Request) {
	before, again := p.lookBefore(r), false // any response may become a stream
	p.plain.Serve(w, r, func(response *http.Response, endUpload func()) error {
		hold, err := grip.Instruct(response)
		if err != nil {
			return errMalformed.because(err)
		} else if hold == nil {
			p.lastIfStopped(w) // again, since a 1xx clears the header
			return nil
		}
		if err = p.openStream(w, r, response, hold, before, endUpload); !canRepeat(r) {
			p.holdsUnrepeatable.Store(true)
		} else if again = errors.Is(err, errStartInDoubt); again {
			return pass.ErrTaken
		}
		return err
	})
	if again { // the log is back, and the client has been sent nothing
		p.serveRequest(w, r)
	}
}

// openStream returns [pass.ErrTaken] once it has taken the connection over.
func (p *Proxy) openStream(w http.ResponseWriter, r *http.Request, response *http.Response, hold *grip.Stream, before sighting, endUpload func()) error {
	late := awake.AfterFunc(p.Timeout, func() { _ = response.Body.Close() })
	body, err := readBody(response)
	if !late.Stop() {
		return errLate
	} else if err != nil {
		return err
	}
	var topics []string
	for _, channel := range hold.Channels {
		topics = append(topics, grip.Topic(grip.StreamFormat, channel))
	}
	place, err := p.placeOf(before, topics)
	if err != nil {
		return err
	}
	endUpload() // the stream discards the rest
	hijacked, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	conn, release := hijacked.(layer.Hijacked).Movable()
	defer release()
	relay.ServeParkedConn(conn, func(c relay.Conn) (relay.Handler, error) {
		bodiless := r.Method == http.MethodHead || grip.IsBodiless(response.StatusCode)
		s := &stream{streamState: streamState{Chunked: r.ProtoAtLeast(1, 1) && !bodiless}}
		defer s.start(p, c, grip.StreamFormat, state{}, s.writeChunk)()
		p.streams.Store(s, nil)
		s.expectCut(true)
		for _, channel := range hold.Channels {
			err = cmp.Or(err, s.subscribe(channel, place))
		}
		if err == nil {
			_, err = c.Write(s.head(response.Status, response.Header))
		}
		if err != nil || bodiless {
			s.end(grip.Message{})
		}
		s.send(grip.Message{Kind: grip.Binary, Content: body})
		if s.setKeepAlive(hold.KeepAlive); err != nil {
			_ = report(err, r.RemoteAddr)
		}
		return s, nil
	})
	return pass.ErrTaken
}

func (s *stream) head(status string, h http.Header) []byte {
	grip.DropHeaders(h)
	h.Del("Content-Length")
	if h.Set("Connection", "close"); s.Chunked {
		h.Set("Transfer-Encoding", "chunked")
	}
	code, reason, _ := strings.Cut(status, " ")
	head := bytes.NewBuffer(fmt.Appendf(nil, "HTTP/1.1 %s %s\r\n", code, reason))
	_ = h.Write(head) // a Buffer cannot fail
	return append(head.Bytes(), "\r\n"...)
}

func (s *stream) writeChunk(messages []grip.Message) error {
	var chunk []byte
	for _, m := range messages {
		chunk = append(chunk, m.Content...)
	}
	if len(chunk) == 0 {
		return nil // an empty chunk would end the response
	} else if s.Chunked {
		chunk = fmt.Appendf(nil, "%x\r\n%s\r\n", len(chunk), chunk)
	}
	_, err := s.conn.Write(chunk)
	s.endSize()
	return err
}

func (s *stream) Ready() error {
	s.deliver()
	if closing := s.closing(); closing != nil {
		// Only the backend's own close is a clean end. The client must be able to tell that it has missed something.
		clean := bytes.Equal(closing.Content, grip.Closing(0, "").Content)
		if !clean && len(closing.Content) > 0 { // it is empty after HEAD, or if no head was sent
			return s.cut()
		} else if clean && s.Chunked {
			_, _ = s.conn.Write([]byte("0\r\n\r\n"))
		}
		s.expectCut(false)
		return s.leave()
	}
	for ignored := make([]byte, 512); ; {
		if _, err := s.conn.Read(ignored); isPause(err) {
			return nil
		} else if errors.Is(err, io.EOF) && s.mayBeListening() {
			s.probe()
			return nil
		} else if err != nil {
			return s.cut()
		}
	}
}

// mayBeListening is for a client whose input has ended. Before TLS 1.3, close_notify ends both halves.
func (s *stream) mayBeListening() bool {
	secure, ok := s.conn.(*relaytls.Conn)
	return (!ok || !secure.CloseNotified() || secure.ConnectionState().Version >= tls.VersionTLS13) && pass.WireOf(s.conn).IsSound()
}

// probe draws a reset from a client that has closed both halves, whose FIN looks like that of one that has only no more to say.
// It sends a leading zero for the next chunk's size. Without chunks, that is left to the next message, or to TCP's keepalives.
func (s *stream) probe() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Chunked && !s.Probed {
		s.Probed, s.InSize = true, true
		s.expectCut(true)
		_, _ = s.conn.Write([]byte("0"))
	}
}

// endSize follows any other digit.
func (s *stream) endSize() {
	if s.InSize {
		s.expectCut(false)
		s.InSize = false
	}
}

func isPause(err error) bool {
	return errors.Is(err, relay.ErrWouldBlock) || errors.Is(err, relay.ErrMoving)
}

func (s *stream) Save() ([]byte, error) {
	s.proxy.streams.Delete(s)
	saved := s.stop()
	saved.streamState = s.streamState
	return saved.marshal()
}

func (s *stream) Close() error {
	s.proxy.streams.Delete(s)
	s.stop()
	return nil
}

// A streamListener takes out the streams that move here, and passes every other connection on.
type streamListener struct {
	relay.Listener
	proxy *Proxy
}

func (l streamListener) CheckState(others func([]byte) error) {
	l.Listener.CheckState(func(saved []byte) error {
		if format.Names(saved) {
			return l.proxy.checkState(saved)
		}
		return others(saved)
	})
}

func (l streamListener) Accept() (net.Conn, error) { return l.AcceptConn() }

func (l streamListener) AcceptConn() (relay.Conn, error) {
	for {
		c, err := l.Listener.AcceptConn()
		if err != nil || !format.Names(c.State()) {
			return c, err
		}
		resumed.Inc()
		relay.ServeParkedConn(c, func(c relay.Conn) (relay.Handler, error) {
			saved, err := l.proxy.stateOf(c.State())
			if err != nil {
				return nil, err
			}
			s := &stream{streamState: saved.streamState}
			defer s.start(l.proxy, c, grip.StreamFormat, saved, s.writeChunk)()
			l.proxy.streams.Store(s, nil)
			s.expectCut(true)
			return s, nil
		})
	}
}

// expectCut has a stream end with a reset if a FIN could pass for a clean end: it has no chunks, or a zero has been sent.
func (s *stream) expectCut(reset bool) {
	if !s.Chunked || s.InSize {
		pass.WireOf(s.conn).ResetOnClose(reset)
	}
}

// cut ends a stream that the backend has not ended.
func (s *stream) cut() error {
	if s.abandon(grip.Message{}); !s.Chunked { // so that nobody else writes
		pass.WireOf(s.conn).Cut()
	} else if s.InSize {
		_, _ = s.conn.Write([]byte("1\r\n")) // a chunk that never comes
		s.endSize()
	}
	return s.leave()
}
