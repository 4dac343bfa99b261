// Package layer holds what relaytls and relayws have in common: a listener
// that sets connections up out of Accept's way, an envelope for stacked state,
// the locking around Handoff, and buffers that an idle connection gives back.
package layer

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewater/relay/internal/scratch"
)

// A Format names one layer's state, and the version of it that this build
// reads and writes. The layer's own bytes are followed by those of the layer
// above it, which it does not look into:
//
//	name | version (1 byte) | length of own (4 bytes) | own | upper
type Format struct {
	Name    string
	Version byte
}

// Wrap puts a layer's own state in front of that of the layer above.
func (f Format) Wrap(own, upper []byte) []byte {
	return f.End(append(f.Begin(len(own)+len(upper)), own...), upper)
}

// Begin and End are Wrap for a state that is encoded in place, between them. size is a guess at both states together.
func (f Format) Begin(size int) Encoder {
	return append(append(scratch.Get(f.headerSize()+size), f.Name...), f.Version, 0, 0, 0, 0)
}

// End returns the whole state.
func (f Format) End(e Encoder, upper []byte) []byte {
	binary.BigEndian.PutUint32(e[len(f.Name)+1:], uint32(len(e)-f.headerSize()))
	return append(e, upper...)
}

// Names reports whether state is of this layer, in any version.
func (f Format) Names(state []byte) bool {
	return len(state) >= f.headerSize() && string(state[:len(f.Name)]) == f.Name
}

// errVersionZero is made once, since worker.CheckLayer asks for it at every move.
var errVersionZero = errors.New("relay: the state has version 0, which no layer has had")

// Unwrap undoes Wrap. Its errors never quote the state, which may hold keys.
func (f Format) Unwrap(state []byte) (own, upper []byte, err error) {
	if !f.Names(state) {
		return nil, nil, fmt.Errorf("%s: the state was not saved by this layer; both ends of a move must stack the same layers", f.Name)
	}
	header, body := state[len(f.Name):f.headerSize()], state[f.headerSize():]
	if header[0] == 0 {
		return nil, nil, errVersionZero
	} else if header[0] != f.Version {
		return nil, nil, fmt.Errorf("%s: the state has version %d, and this build reads version %d", f.Name, header[0], f.Version)
	}
	size := binary.BigEndian.Uint32(header[1:])
	if uint64(size) > uint64(len(body)) {
		return nil, nil, fmt.Errorf("%s: the state is truncated", f.Name)
	}
	return body[:size:size], body[size:], nil
}

func (f Format) headerSize() int { return len(f.Name) + 1 + 4 }
