package agent

import (
	"log/slog"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAStoppedServiceKeepsItsPort(t *testing.T) {
	c := Config{StateDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	pins := pinnedPorts{}
	for _, step := range []struct {
		name string
		worker
		givenTo          string
		reboot, admitted bool
	}{
		{name: "the first", worker: worker{port: 7000, uid: 500, user: "alice", proven: true}, admitted: true},
		{name: "another", worker: worker{port: 7000, uid: 501, user: "bob", proven: true}},
		{name: "one with no listener", worker: worker{port: 7000, uid: 501, user: "bob"}},
		{name: "the first, with a new number", worker: worker{port: 7000, uid: 502, user: "alice", proven: true}, admitted: true},
		{name: "root", worker: worker{port: 7000, user: "root", proven: true}, admitted: true},
		{name: "another, with the old number", worker: worker{port: 7000, uid: 502, user: "bob", proven: true}, reboot: true},
		{name: "the first, after root", worker: worker{port: 7000, uid: 500, user: "alice", proven: true}, admitted: true},
		{name: "the operator's choice", worker: worker{port: 7000, uid: 501, user: "bob", proven: true}, givenTo: "bob", admitted: true},
		{name: "the first, after that", worker: worker{port: 7000, uid: 500, user: "alice", proven: true}},
		{name: "the first on a privileged port", worker: worker{port: 443, uid: 500, user: "alice", proven: true}, admitted: true},
		{name: "another there", worker: worker{port: 443, uid: 501, user: "bob", proven: true}, admitted: true},
	} {
		if c.Workers.PortUsers = nil; step.givenTo != "" {
			c.Workers.PortUsers = map[uint16]string{step.port: step.givenTo}
		}
		if step.reboot {
			clear(pins)
		}
		l := &loop{ports: pins, table: noBeacons{}, kept: recallKeptPorts(c, 1024)}
		l.node, _ = handoff.Recover(handoff.Config{Layout: steering.Layout{Buckets: 1}}, 0, handoff.Leftovers{})
		if err := l.recallPorts(); err != nil {
			t.Fatal(err)
		}
		want := pins[step.port]
		if step.admitted {
			want = step.uid
		}
		if err := l.claimPort(&step.worker); (err == nil) != step.admitted || pins[step.port] != want {
			t.Errorf("%s: the owners are %v, and the error is %v", step.name, pins, err)
		}
		if why := l.keptOut(); (why == "") != step.admitted {
			t.Errorf("%s: the status says %q", step.name, why)
		}
		l.kept.saving.Wait()
	}
}
