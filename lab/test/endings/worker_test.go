package endings

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytls"
	"github.com/tidewater/relay/relayws"
)

// readSize is the most that the application takes at once. It writes as much again.
const readSize = 1 << 10

// A worker is the application on the library, for one transport on one gateway.
type worker struct {
	relay.Listener
	gateway, place string
	retired        atomic.Bool
}

func (w *world) listen(gateway string, t transport) (ln relay.Listener) {
	socket, err := w.AgentSocket(gateway)
	w.check(err)
	w.check(w.Enter(gateway, func() (err error) {
		ln, err = relay.ListenConfig{Agent: socket, Logger: slog.New(slog.DiscardHandler)}.Listen("tcp", fmt.Sprint(":", t.port))
		return err
	}))
	return ln
}

func (w *world) startWorker(gateway string, t transport, ownLoop bool) *worker {
	k := &worker{Listener: w.listen(gateway, t), gateway: gateway, place: fmt.Sprint(gateway, "/", w.started.Add(1))}
	if t.secure {
		k.Listener = relaytls.NewListener(k.Listener, &tls.Config{Certificates: w.certificates})
	}
	if t.framed {
		k.Listener = relayws.NewListener(k.Listener, relayws.Config{})
	}
	k.CheckState(func([]byte) error {
		if w.refusing.Load() {
			return errors.New("the test refuses it")
		}
		return nil
	})
	w.t.Cleanup(func() { go k.Close() })
	accepted := k.Listener
	if ownLoop {
		accepted = k // which hides from Serve what it needs to take a connection back after Close
	}
	go func() { _ = relay.Serve(accepted, func(c relay.Conn) { w.serve(k, c) }) }()
	return k
}

// serve reads slowly, answers each read, and reads on after a write has failed.
func (w *world) serve(k *worker, c relay.Conn) {
	s := w.story(c.RemoteAddr().(*net.TCPAddr).Port - firstPort)
	var at progress
	if c.Resumed() {
		_ = json.Unmarshal(c.State(), &at) // hear notices
	}
	write := func(n int) {
		if at.Mute {
			return
		}
		n, err := c.Write(s.bytes('o', at.Written, n))
		at.Written, at.Mute = at.Written+n, err != nil
		s.note(func() { s.server.progress, s.server.err = at, err })
	}
	var err error
	for buffer := make([]byte, readSize); err == nil && (s.ending != serverCloses || at.Read < len(s.input)); {
		var n int
		if n, err = c.Read(buffer); n > 0 {
			s.hear(k.place, k.retired.Load() || w.isDrained(k.gateway), &at, buffer[:n])
			if s.ending == timeout {
				_ = c.SetWriteDeadline(time.Now().Add(s.pause))
				n = min(s.download, 2<<20-at.Written) // a move makes these succeed, so there must be an end to them
			}
			write(n)
			time.Sleep(s.pause)
		}
	}
	if errors.Is(err, relay.ErrMoving) {
		state, _ := json.Marshal(at)
		if err = c.Handoff(state); err == nil {
			return
		}
	} else if s.readsToTheEnd() {
		write(s.download)
	}
	s.note(func() { s.server.finished, s.server.err = true, errors.Join(s.server.err, err) })
}
