package member

import (
	"encoding/json"
	"os"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

// copiedPins keeps a copy of the memo beside that of the routes. It leaves out what is known of the fleet, which has secrets, and a file of its own.
type copiedPins struct {
	host.Pins
	path string
}

func copyPins(h *host.Host) copiedPins { return copiedPins{h.Gate, h.RoutesFile + ".memo"} }

func (c copiedPins) WriteMemo(v any) error {
	own := v.(Memo)
	own.Memory, own.SeenAt = store.Memory{}, 0
	text, _ := json.Marshal(own) // the pins would fail too
	if file, err := replaceFile(c.path, text); err != nil {
		_ = os.Remove(c.path) // a stale one is worse than none
	} else {
		file.Close()
	}
	return c.Pins.WriteMemo(v)
}

func (c copiedPins) read() (m Memo, found bool) {
	file, found := openOwn(c.path)
	if !found {
		return m, false
	}
	defer file.Close()
	found = json.NewDecoder(file).Decode(&m) == nil
	return m, found
}
