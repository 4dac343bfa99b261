//go:build linux

package worker_test

import (
	"errors"
	"io"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/relaytest"
)

// An opaqueListener's connections have no NetConn.
type opaqueListener struct{ relay.Listener }

func (l opaqueListener) AcceptConn() (relay.Conn, error) {
	c, err := l.Listener.AcceptConn()
	return struct{ relay.Conn }{c}, err
}

func TestAWebSocketOverAWrapperLetsItsClientSendUntilItHasReadTheClose(t *testing.T) {
	f, p := relaytest.New(t), pile{ws: true}
	client, server := p.connect(t, f, p.over(opaqueListener{f.Listen()}))
	check(t, server.Close())
	for range 3 {
		check(t, write(client.tcp, []byte("\x89\x80mask")))
		eventually(t, "an answer", func() bool { return tcpInfo(t, client.tcp).Unacked == 0 })
	}
	_, err := io.ReadAll(client)
	check(t, err)
}

func TestAWrappedConnectionThatCannotResumeStopsTheDrain(t *testing.T) {
	for _, handle := range []func(relay.Conn){
		func(relay.Conn) { panic("unknown state") },
		func(c relay.Conn) { layer.Base(c).Abandon(errors.New("refused")) },
	} {
		s := newScene(t, relay.ListenConfig{})
		go echo(s.server)
		s.Move(s.a, s.b)
		serve(handle, opaqueListener{s.b})
		wantError(t, readError(s.client), io.EOF)
		wantReason(t, s.Ask(s.b).Abort(), "would stop a drain")
	}
}
