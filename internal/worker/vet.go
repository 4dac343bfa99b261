package worker

import (
	"fmt"
	"slices"
)

// layerNames begin the states of Relay's own layers. A version and a length follow: see layer.Format.
var layerNames = []string{"relaytls", "relayws", "relayhttp", "relay-edge", "relay-proxy"}

// CheckLayer fails if state is a layer's, and check is not that layer's own. An application would be given it, keys and all.
// Any wrapper may stand between a listener and its layer, so a layer's check is known by refusing a version that never was.
func CheckLayer(check func([]byte) error, state []byte) error {
	i := slices.IndexFunc(layerNames, func(name string) bool {
		return len(state) >= len(name)+5 && string(state[:len(name)]) == name && state[len(name)+1] == 0 // as no text has
	})
	if i >= 0 && (check == nil || check([]byte(layerNames[i]+"\x00\x00\x00\x00\x00")) == nil) {
		return fmt.Errorf("its state was saved by %s, which this listener lacks; both ends of a move must stack the same layers", layerNames[i])
	}
	return nil
}
