package agent

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/kernel/repair"
)

func TestADumpSpendsItsConnectionsCookie(t *testing.T) {
	k := new(groupKernel)
	lent, _ := lentGroup(1)
	if k.ops().dump(lent, repair.DumpOptions{}); !slices.Equal(k.done["spend"], []int{1}) {
		t.Error("a repeat of its first segment could open it again")
	}
}
