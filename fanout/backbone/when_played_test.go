package backbone_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
)

// A view is what the member of a cluster that answers says of the log.
type view struct {
	last  int
	heard time.Duration // from another member
	ahead time.Duration // its clock, of this host's
}

// playLog plays a cluster whose messages have the given stamps.
func playLog(t *testing.T, stamps []time.Time, describe func() view) (context.Context, *backbone.Client) {
	plain, err := server.NewServer(&server.Options{Host: "127.0.0.1", Port: server.RANDOM_PORT, NoSigs: true})
	check(t, err)
	plain.Start()
	t.Cleanup(plain.Shutdown)
	await(t, "NATS", func() bool { return plain.ReadyForConnections(time.Second) })
	nc, err := nats.Connect(plain.ClientURL(), nats.Timeout(time.Minute))
	check(t, err)
	t.Cleanup(nc.Close)
	_, err = nc.Subscribe("$JS.API.STREAM.>", func(m *nats.Msg) {
		var asked struct{ Seq int }
		if _ = json.Unmarshal(m.Data, &asked); asked.Seq > 0 {
			_ = m.Respond(fmt.Appendf(nil, `{"message":{"seq":%d,"time":%q}}`, asked.Seq, stamps[asked.Seq-1].Format(time.RFC3339Nano)))
			return
		}
		v := describe()
		_ = m.Respond(fmt.Appendf(nil, `{"config":{"name":"fanout","num_replicas":3,"metadata":{"fanout.identity":"1"}},"state":{"messages":%d,"first_seq":1,"last_seq":%[1]d},`+
			`"cluster":{"leader":"a","replicas":[{"name":"b","active":%d}]},"ts":%q}`, v.last, v.heard, time.Now().Add(v.ahead).Format(time.RFC3339Nano)))
	})
	check(t, err)
	check(t, nc.FlushTimeout(time.Minute))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, backbone.NewClient(ctx, plain.ClientURL())
}

// Four messages came before the time in question, and one after. The member that answers first has two.
func TestAnOldLeaderDoesNotSayWhatTheHeadWas(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		answers     int32
		heard       time.Duration
		least, most uint64
	}{
		"cut off":            {12, 5 * time.Second, 4, 4},
		"as the cut heals":   {3, time.Millisecond, 4, 4},
		"and no other comes": {math.MaxInt32, time.Millisecond, 1, 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			at := time.Now().Add(-time.Hour)
			before, after := at.Add(-time.Minute), at.Add(time.Minute)
			var answers atomic.Int32
			ctx, log := playLog(t, []time.Time{before, before, before, before, after}, func() view {
				if answers.Add(1) <= c.answers {
					return view{last: 2, heard: c.heard}
				}
				return view{last: 5, heard: time.Millisecond}
			})
			if least, most, err := log.HeadAt(ctx, at, 1, 5); least != c.least || most != c.most || err != nil {
				t.Errorf("got %d to %d and %v, want %d to %d", least, most, err, c.least, c.most)
			}
		})
	}
}

// The first message came long before the time in question, the second just before, and the third just after.
func TestAStepOfTheLogsClockHidesNoMessage(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			t.Parallel()
			at := time.Now()
			var now atomic.Pointer[view]
			now.Store(&view{heard: time.Millisecond})
			stamps := []time.Time{at.Add(-2 * time.Hour), at.Add(-time.Minute), at.Add(time.Minute), at.Add(step + 2*time.Minute), at.Add(step + 4*time.Minute)}
			ctx, log := playLog(t, stamps, func() view { return *now.Load() })
			_, err := log.Created(ctx)
			check(t, err)
			now.Store(&view{last: 3, heard: time.Millisecond, ahead: step})
			for range 2 { // the second caller does not see the step happen
				if least, most, err := log.HeadAt(ctx, at, 0, 3); least < 1 || least > 2 || most < 2 || err != nil {
					t.Errorf("the head was 2, not from %d to %d: %v", least, most, err)
				}
			}
			now.Store(&view{last: 5, heard: time.Millisecond, ahead: step})
			if least, most, err := log.HeadAt(ctx, at.Add(3*time.Minute), 3, 5); least != 4 || most != 4 || err != nil {
				t.Errorf("after the step the head was 4, not from %d to %d: %v", least, most, err)
			}
		})
	}
}
