package hold

import (
	"testing"

	"github.com/tidewater/relay/internal/layer"
)

func TestAConnectionMovesInFromTheLastRelease(t *testing.T) {
	const text = `{"Log":7,"Positions":[{"Topic":"wnews","After":3}],"Given":3,"Continues":true,` +
		`"Socket":{"Target":"Lw==","Host":"x","Controlled":true,"Prefix":"m:","Unsent":"VEVYVCAxDQp4DQo="}}`
	var p Proxy
	p.log.Store(7)
	for _, saved := range []layer.Format{{Name: "relay-proxy", Version: 1}, {Name: "relay-proxy", Version: 2}} {
		s, err := p.parseState(saved.Wrap([]byte(text), nil))
		if err != nil || len(s.Positions) != 1 || s.Positions[0].After != 3 || string(s.Socket.Unsent) != "TEXT 1\r\nx\r\n" || s.Ignores {
			t.Errorf("version %d: got %+v and %v", saved.Version, s, err)
		}
	}
}
