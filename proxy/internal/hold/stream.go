package hold

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/proxy/internal/grip"
)

// A stream is a response that stays open. It is its connection's last, so net/http has no more to do with it.
type stream struct {
	outbox
	chunked bool
}

// openStream returns errHeld once it has taken the connection over.
func (p *Proxy) openStream(w http.ResponseWriter, r *http.Request, sent *upload, response *http.Response, before sighting) error {
	hold, err := grip.ParseStream(response.Header)
	if err != nil {
		return errMalformed.because(err)
	}
	body, err := p.readBody(response)
	if err != nil {
		return err
	}
	place, err := p.placeOf(before)
	if err != nil {
		return err
	}
	sent.abandon() // the stream discards the rest
	hijacked, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	conn, release := hijacked.(interface{ Movable() (relay.Conn, func()) }).Movable()
	defer release()
	relay.ServeParkedConn(conn, func(c relay.Conn) (relay.Handler, error) {
		s := &stream{chunked: r.ProtoAtLeast(1, 1) && r.Method != http.MethodHead}
		defer s.start(p, c, grip.StreamFormat, state{}, s.writeChunk)()
		s.expectCut(true)
		for _, channel := range hold.Channels {
			err = cmp.Or(err, s.subscribe(channel, place))
		}
		if err == nil {
			_, err = c.Write(s.head(cmp.Or(hold.Status, response.StatusCode), response.Header))
		}
		if err != nil || r.Method == http.MethodHead {
			s.end(grip.Message{})
		}
		s.send(grip.Message{Kind: grip.Binary, Content: body})
		if s.setKeepAlive(hold.KeepAlive); err != nil {
			_ = report(err, r.RemoteAddr)
		}
		return s, nil
	})
	return errHeld
}

func (s *stream) head(status int, h http.Header) []byte {
	dropPrivate(h)
	h.Del("Content-Length")
	if h.Set("Connection", "close"); s.chunked {
		h.Set("Transfer-Encoding", "chunked")
	}
	head := bytes.NewBuffer(fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n", status, http.StatusText(status)))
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
	} else if s.chunked {
		chunk = fmt.Appendf(nil, "%x\r\n%s\r\n", len(chunk), chunk)
	}
	_, err := s.conn.Write(chunk)
	return err
}

func (s *stream) Ready() error {
	s.deliver()
	if closing := s.closing(); closing != nil {
		// Only the backend's own close is a clean end. The client must be able to tell that it has missed something.
		clean := bytes.Equal(closing.Content, grip.Closing(0, "").Content)
		if !clean && len(closing.Content) > 0 { // it is empty after HEAD, or if no head was sent
			return s.cut()
		} else if clean && s.chunked {
			_, _ = s.conn.Write([]byte("0\r\n\r\n"))
		}
		s.expectCut(false)
		return s.leave()
	}
	s.rest(moment{})
	for ignored := make([]byte, 512); ; {
		if _, err := s.conn.Read(ignored); isPause(err) {
			return nil
		} else if err != nil {
			return s.cut()
		}
	}
}

func isPause(err error) bool {
	return errors.Is(err, relay.ErrWouldBlock) || errors.Is(err, relay.ErrMoving)
}

func (s *stream) Save() ([]byte, error) {
	saved := s.stop()
	s.expectCut(false) // an older proxy would not undo it
	saved.Chunked = s.chunked
	return saved.marshal()
}

func (s *stream) Close() error {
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
			saved, err := l.proxy.parseState(c.State())
			if err != nil {
				return nil, err
			}
			s := &stream{chunked: saved.Chunked}
			defer s.start(l.proxy, c, grip.StreamFormat, saved, s.writeChunk)()
			s.expectCut(true)
			return s, nil
		})
	}
}
