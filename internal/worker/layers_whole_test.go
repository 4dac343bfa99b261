//go:build linux

package worker_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/tidewater/relay/relaytest"
)

func TestATargetWithOtherLayersDeclinesWhateverItsApplicationChecks(t *testing.T) {
	eachPile(t, func(t *testing.T, from pile) {
		eachPile(t, func(t *testing.T, to pile) {
			for _, checks := range []bool{false, true} {
				t.Run(fmt.Sprint("checks ", checks), func(t *testing.T) {
					f := relaytest.New(t)
					a, b := from.over(f.Listen()), to.over(f.Listen())
					if checks {
						b.CheckState(func([]byte) error { return nil })
					}
					to.connect(t, f, b)
					client, server := from.connect(t, f, a)
					h := f.Ask(a)
					check(t, server.Handoff(nil))
					home, err := b, h.MoveTo(b)
					if from != to {
						home = a
						wantReason(t, err, "must stack the same layers")
					}
					client.say(t, "hello")
					expect(t, accept(t, home), []byte("hello"))
				})
			}
		})
	})
}

func TestAParkedWriteThatHasNoRoomSendsNothingAndDoesNoHarm(t *testing.T) {
	eachPile(t, func(t *testing.T, p pile) {
		f := relaytest.New(t)
		client, server := p.connect(t, f, p.over(f.Listen()))
		server.Park(func() {})
		message, sent := bytes.Repeat([]byte("m"), 1_000_000), 0
		for write(server, message) == nil {
			sent += len(message)
		}
		var got []byte
		read := background(func() (err error) { got, err = io.ReadAll(client); return err })
		eventually(t, "the backlog to be sent", func() bool { return server.Backlog() == 0 })
		check(t, write(server, []byte("END")))
		check(t, server.Close())
		check(t, <-read)
		if n := bytes.Count(got, []byte("m")); n != sent || sent < 7*len(message) || !bytes.Contains(got, []byte("END")) {
			t.Errorf("%d bytes were written, and the client got %d of them, and then %q", sent, n, got[len(got)-10:])
		}
	})
}

// A test may move a connection before the goroutine that serves its target has run.
func TestATargetThatHasYetToAcceptMayStillAddItsLayers(t *testing.T) {
	for _, early := range []pile{{}, {tls: true}} {
		f, whole := relaytest.New(t), pile{tls: true, ws: true}
		a, b := whole.over(f.Listen()), early.over(f.Listen())
		client, server := whole.connect(t, f, a)
		h := f.Ask(a)
		check(t, server.Handoff(nil))
		check(t, h.MoveTo(b))
		client.say(t, "hello")
		expect(t, accept(t, pile{tls: !early.tls, ws: true}.over(b)), []byte("hello"))
	}
}
