package relayws

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/relaytest"
)

func TestAnUpgraderRefusesTheStateOfALayerThatItLacks(t *testing.T) {
	f := relaytest.New(t)
	source, target := NewListener(f.Listen(), Config{}), (&Upgrader{MovedIn: func(*Conn) {}}).Listener(f.Listen())
	send(t, f.Dial(source), []byte(upgradeRequest))
	c, err := source.AcceptConn()
	must(t, err)
	h := f.Ask(source)
	must(t, c.Handoff(layer.Format{Name: "relay-proxy", Version: 1}.Wrap([]byte("secrets"), nil)))
	if err := h.MoveTo(target); err == nil || !strings.Contains(err.Error(), "must stack the same layers") {
		t.Errorf("the move ended with %v", err)
	}
}
