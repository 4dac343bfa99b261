package admin_test

import (
	"errors"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

func TestAGatewayWhoseDrainNeverBeganCountsAmongTheRemaining(t *testing.T) {
	_, c := start(t)
	roles, err := c.Roles(t.Context(), "gw1")
	check(t, err)
	var last admin.Progress
	expectError(t, c.FailBeforeDraining(t.Context(), roles, errors.New("its front stays"), func(p admin.Progress) { last = p }), "its front stays")
	if last.Remaining != 200 || last.Uncounted {
		t.Errorf("it ended with %+v", last)
	}
}
