package faults

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestTheClientsOfTheDeadAreResetThoughEverySurvivorIsDrained(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 2, Workers: 1, EchoOnly: true, Grace: shortestGrace})
	conns := r.Connect(32)
	r.MustRelay("drain", "gw2")
	r.Do("kill", "gw1")
	awaitResets(t, conns[1:])
	r.ExpectResets(conns[:1]) // it was idle until now
	if n := r.Gateway("gw2").Buckets; n > 0 {
		t.Errorf("the drained gateway has %d buckets", n)
	}
	r.MustRelay("undrain", "gw2")
	r.AwaitService()
	r.ExpectEchoes(r.Connect(32))
}

func TestAFrontWithoutItsDaemonResetsTheClientsOfTheLastGateway(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 2, Workers: 1, EchoOnly: true, Grace: shortestGrace})
	bug := testkit.KnownBug(t, "F3g")
	conns := r.Connect(64)
	r.MustRelay("drain", "gw2")
	r.Do("kill-agent", "front2")
	r.Do("kill", "gw1")
	r.AwaitDead("gw1")
	if slices.ContainsFunc(rig.Unanswered(conns, 3*time.Second), func(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }) {
		bug.Errorf("some clients were not reset")
	}
}
