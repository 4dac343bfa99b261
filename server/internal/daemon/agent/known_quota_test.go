package agent

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/internal/workerlink"
)

func TestTwoUsersLeaveTheAgentSomeDescriptors(t *testing.T) {
	bug := testkit.KnownBug(t, "V44b")
	var quota linkQuota
	half := workerlink.DescriptorLimit() / 2
	first, second := workerlink.Tab{Of: &quota.take(1000).Allowance}, workerlink.Tab{Of: &quota.take(1001).Allowance}
	if first.Set(half, 0) == nil && second.Set(half, 0) == nil {
		bug.Errorf("their links may hold %d each, of %d", half, workerlink.DescriptorLimit())
	}
}

func TestAServiceThatHasAllItsLinksCanBeReplaced(t *testing.T) {
	bug := testkit.KnownBug(t, "V44c")
	var quota linkQuota
	for range maxLinksPerUser {
		if quota.take(1000) == nil {
			t.Fatal("one of its links was refused")
		}
	}
	if quota.take(1000) == nil {
		bug.Errorf("its replacement gets no link, and so no client")
	}
}
