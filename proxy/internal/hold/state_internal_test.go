package hold

import (
	"testing"

	"github.com/tidewater/relay/internal/layer"
)

func TestAConnectionMovesInFromTheLastRelease(t *testing.T) {
	const text = `{"Log":7,"Positions":[{"Topic":"wnews","After":3}],` +
		`"Socket":{"Target":"Lw==","Host":"x","Controlled":true,"Prefix":"m:","Unsent":"VEVYVCAxDQp4DQo="}}`
	var p Proxy
	p.log.Store(7)
	s, err := p.parseState(layer.Format{Name: "relay-proxy", Version: 2}.Wrap([]byte(text), nil))
	if err != nil || len(s.Positions) != 1 || s.Positions[0].After != 3 || string(s.Socket.Unsent) != "TEXT 1\r\nx\r\n" || s.Ignores {
		t.Errorf("got %+v and %v", s, err)
	}
	if _, err := p.parseState(layer.Format{Name: "relay-proxy", Version: 1}.Wrap([]byte(text), nil)); err == nil {
		t.Error("a state from before the last release was taken")
	}
}
