package agent

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// Whatever the bytes, they are refused as malformed, or are a group that can travel on unchanged.
func FuzzFrozenGroup(f *testing.F) {
	lent, _ := lentGroup(2)
	whole := new(groupKernel).ops().dump(lent, repair.DumpOptions{}).Snapshot
	for size := 0; size < len(whole); size += 7 {
		f.Add(whole[:size])
	}
	f.Add(whole)
	f.Fuzz(func(t *testing.T, data []byte) {
		var g, again frozenGroup
		if err := g.decode(data); err != nil {
			if !errors.Is(err, repair.ErrMalformed) {
				t.Error(err)
			}
			return
		}
		tooLong := len(g.sockets) > 255
		for _, s := range g.sockets {
			tooLong = tooLong || len(s.state.Options) > 255
		}
		if flat := g.append(nil); !tooLong && (again.decode(flat) != nil || !bytes.Equal(again.append(nil), flat)) {
			t.Errorf("%+v came as %+v", g, again)
		}
	})
}
