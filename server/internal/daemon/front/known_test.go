package front

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/routing"
)

func TestAFrontWhoseProbesAreDroppedDoesNotTakeThatForAnotherRoute(t *testing.T) {
	bug := testkit.KnownBug(t, "V32")
	var announced routing.Announcement
	synctest.Test(t, func(t *testing.T) {
		a := &announcer{
			path: idlePath{}, table: newTable(routes{}, nil, func(store.Revision) {}, quietMeter()), log: slog.New(slog.DiscardHandler),
			setLinks: func(routing.Announcement) error { return nil }, probe: func() {}, holdsVIP: func() bool { return false },
			announced: routing.Preferred, view: func() routing.View { return routing.View{} },
		}
		a.leave(store.Revision{Generation: "g", Number: 2})
		go a.run(t.Context())
		time.Sleep(10 * time.Second)
		announced = a.state().Announced
	})
	if announced == routing.Withdrawn {
		bug.Errorf("it withdrew, though no probe reached any front")
	}
}
