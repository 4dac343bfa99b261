package agent

import (
	"testing"

	"github.com/tidewater/relay/internal/workerlink"
)

func TestUsersTogetherLeaveTheAgentItsOwnDescriptors(t *testing.T) {
	var quota linkQuota
	limit, total := workerlink.DescriptorLimit(), 0
	for uid := range uint32(100) {
		s := quota.take(uid)
		if s == nil && uid < 4 {
			t.Fatalf("%d users have kept another from linking", uid)
		} else if s == nil {
			continue
		}
		tab, held := workerlink.Tab{Of: &s.Allowance}, 0
		for tab.Set(held+1, 0) == nil {
			held++
		}
		_ = tab.Set(held, 0)
		if total += held + 1; uid == 0 && held < loansWithin(limit) {
			t.Errorf("a lone user may hold %d, and can be asked for %d", held, loansWithin(limit))
		}
	}
	if total+loansWithin(limit) > limit-limit/16 {
		t.Errorf("their links may hold %d, of %d", total, limit)
	}
}

func TestAServiceWithHundredsOfListenersCanBeReplaced(t *testing.T) {
	var quota linkQuota
	var s *share
	for i := range 2 * 512 {
		if s = quota.take(1000); s == nil {
			t.Fatalf("link %d was refused, of %d descriptors", i, workerlink.DescriptorLimit())
		}
	}
	for quota.take(1000) != nil {
	}
	if quota.giveBack(s); quota.take(1000) == nil || quota.take(1001) == nil {
		t.Error("a link that has ended still counts, or one user has taken another's")
	}
}
