package repair

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"
)

// A Snapshot cannot hold these flaws, so they must not be rounded into one that is valid.
func TestMalformedNestedSnapshots(t *testing.T) {
	for name, spoil := range map[string]func(*NestedSnapshot){
		"empty":               func(m *NestedSnapshot) { m.Reset() },
		"no sender":           func(m *NestedSnapshot) { m.Send = nil },
		"no receiver":         func(m *NestedSnapshot) { m.Receive = nil },
		"no address":          func(m *NestedSnapshot) { m.Local = nil },
		"port out of range":   func(m *NestedSnapshot) { m.Local.Port += 1 << 16 },
		"state out of range":  func(m *NestedSnapshot) { m.State += 1 << 8 },
		"option out of range": func(m *NestedSnapshot) { m.Options[0].Name += 1 << 8 },
	} {
		var m NestedSnapshot
		if err := proto.Unmarshal(sampleSnapshot().Nested(), &m); err != nil {
			t.Fatal(err)
		}
		spoil(&m)
		data, _ := proto.Marshal(&m)
		var s Snapshot
		err := s.DecodeNested(data)
		if err == nil {
			err = s.validate()
		}
		if !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
