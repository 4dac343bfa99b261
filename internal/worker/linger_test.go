//go:build linux

package worker_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/relaytest"
)

func TestInputAfterCloseDrawsAResetAndNoAcknowledgement(t *testing.T) {
	for _, moves := range []bool{false, true} {
		s := newScene(t, relay.ListenConfig{})
		check(t, s.server.Close())
		wantError(t, readError(s.client), io.EOF)
		if moves {
			s.Move(s.a, s.b)
		}
		before := tcpInfo(t, s.client).Bytes_acked
		check(t, write(s.client, []byte("a line")))
		awaitReset(t, s.client)
		if acked := tcpInfo(t, s.client).Bytes_acked - before; acked > 0 {
			t.Errorf("%d bytes that nobody read were acknowledged", acked)
		}
	}
}

func TestAClientThatSendsAfterCloseGetsAllItsOutputAndThenAReset(t *testing.T) {
	s := newScene(t, relay.ListenConfig{Linger: time.Hour})
	data := s.hoard(t)
	check(t, s.server.Close())
	s.Move(s.a, s.b)
	check(t, write(s.client, random(16<<20))) // more than any buffer holds
	s.Abort(s.b)
	s.Move(s.b, s.a)
	expect(t, s.client, data)
	wantError(t, readError(s.client), unix.ECONNRESET)
	s.awaitEmpty(t, s.a)
}

// At 500 bytes a second, a client with Linux's buffers shows no progress for over four minutes. Linux waits about six.
func TestByDefaultASlowReaderHasLongerThanLinuxWouldGiveIt(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	s.narrow(t).server.Park(func() {})
	check(t, errors.Join(write(s.server, random(2<<20)), s.server.Close()))
	if limit := worker.IdleLimit(s.server); limit < 10*time.Minute {
		t.Errorf("it is reset after %v", limit)
	}
}

func TestAWebSocketsClientMaySendUntilItHasReadTheClose(t *testing.T) {
	f, p := relaytest.New(t), pile{ws: true}
	a, b := f.Listen(), f.Listen()
	client, server := p.connect(t, f, p.over(a))
	ping := []byte("\x89\x80mask")
	send := func() {
		check(t, write(client.tcp, ping))
		eventually(t, "an answer", func() bool { return tcpInfo(t, client.tcp).Unacked == 0 })
	}
	send()
	check(t, server.Close())
	send()
	f.Move(a, b)
	send()
	send()
	_, err := io.ReadAll(client)
	check(t, err)
}
