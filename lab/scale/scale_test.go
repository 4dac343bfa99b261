package scale

import (
	"errors"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/judge/history"
)

func TestTheDelayIsToTheLastFront(t *testing.T) {
	all := lags{}
	all.read([]byte(`{"msg":"applied new claims","addr":"10.0.0.1","committed_at":7,"lag":2000000}
{"msg":"applied new claims","addr":"10.0.0.2","committed_at":7,"lag":1000000}
{"msg":"serving again"}`))
	all.read([]byte(`{"msg":"applied new claims","addr":"10.0.0.1","committed_at":7,"lag":9000000}`))
	if got, want := all.sum(2), (Steering{Writes: 2, Incomplete: 1, P50: 1, P99: 9, Max: 9, FirstP99: 2}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestALossOrAnUnfinishedRollFailsTheRun(t *testing.T) {
	for name, c := range map[string]struct {
		records []history.Record
		moved   int
		err     error
		passes  bool
	}{
		"all is well":      {[]history.Record{{}}, 1, nil, true},
		"a reset":          {[]history.Record{{Problem: "reset"}}, 1, nil, false},
		"no record":        {nil, 1, nil, false},
		"nothing moved":    {[]history.Record{{}}, 0, nil, false},
		"the roll stopped": {[]history.Record{{}}, 1, errors.New("a hook failed"), false},
	} {
		r := Report{
			Options: Options{Fleet: lab.Options{Gateways: 1}, PerGateway: 1, Trials: []string{Roll}},
			Roll:    fleet.Roll{Patched: []string{"gw1"}, Moved: c.moved}, Steering: Steering{Writes: 1},
		}
		if r.judge(c.records, c.err); r.Passed != c.passes {
			t.Errorf("%s: %v", name, r.Violations)
		}
	}
}
