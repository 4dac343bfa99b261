package member

import (
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A lastMemo is what the next agent would find if this one were killed.
type lastMemo struct{ Memo }

func (*lastMemo) SetKeys(steering.Keys) error { return nil }

func (l *lastMemo) WriteMemo(v any) error {
	l.Memo, _ = v.(Memo)
	return nil
}

// It may hand that gateway clients at once, and be the only daemon that knows.
func TestAnAgentThatIsKilledRemembersTheLastUndrain(t *testing.T) {
	for _, mode := range []fleet.Mode{fleet.Serving, fleet.Draining} {
		pinned := new(lastMemo)
		m := Memory{pins: pinned}
		for _, heard := range []fleet.Mode{fleet.Drained, mode} {
			members := fleet.Members{Gateways: []fleet.Gateway{{Name: "gw1", Mode: heard, Life: fleet.Alive}}}
			if err := m.setMembers(store.Update{Generation: "a", Members: members}, "gw2"); err != nil {
				t.Fatal(err)
			}
		}
		if pinned.Members.Gateways[0].AsMissing().SurelyDrained() {
			t.Errorf("gw1 is %s, and a wiped store would be told that it needs no grace period", mode)
		}
	}
}
