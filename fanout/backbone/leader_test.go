package backbone_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/backbone"
)

// A leader that is cut off goes on answering for up to 20 s, while the others take more messages.
// The test plays a cluster that has five, whose old leader has three, and answers the first questions.
func TestALeaderThatHasBeenReplacedIsNotBelieved(t *testing.T) {
	t.Parallel()
	holds := func(ctx context.Context, c *backbone.Client) (any, error) {
		return c.Holds(ctx, fanout.Mark{Log: 1, Seq: 5, Stamp: uint64(time.Second)})
	}
	head := func(ctx context.Context, c *backbone.Client) (any, error) { return c.Head(ctx) }
	for name, c := range map[string]struct {
		ask       func(context.Context, *backbone.Client) (any, error)
		want      any
		reachable bool // the new leader is quicker to describe the stream
		healing   bool // the old one has just heard what was sent before the cut
	}{
		"on a loss":              {holds, true, false, false},
		"on a loss, as it heals": {holds, true, true, false},
		"on the head":            {head, uint64(5), false, false},
		"on a loss, after a late acknowledgement":   {holds, true, false, true},
		"on the head, after a late acknowledgement": {head, uint64(5), false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plain, err := server.NewServer(&server.Options{Host: "127.0.0.1", Port: server.RANDOM_PORT, NoSigs: true})
			check(t, err)
			plain.Start()
			defer plain.Shutdown()
			await(t, "NATS", func() bool { return plain.ReadyForConnections(time.Second) })
			nc, err := nats.Connect(plain.ClientURL(), nats.Timeout(time.Minute))
			check(t, err)
			defer nc.Close()
			var questions atomic.Int32
			healed := sync.OnceValue(time.Now)
			_, err = nc.Subscribe("$JS.API.STREAM.>", func(m *nats.Msg) {
				old, last, heard := questions.Add(1) <= 5, 5, time.Millisecond
				if old && !c.reachable {
					last, heard = 3, 5*time.Second
				}
				if old && c.healing {
					heard = time.Since(healed()) + time.Millisecond
				}
				answer := fmt.Sprintf(`{"config":{"name":"fanout","num_replicas":3,"metadata":{"fanout.identity":"1"}},"state":{"messages":%d,"first_seq":1,"last_seq":%[1]d},`+
					`"cluster":{"leader":"a","replicas":[{"name":"b","active":%d},{"name":"c","active":0}]}}`, last, heard)
				if m.Subject == "$JS.API.STREAM.MSG.GET.fanout" {
					if answer = `{"message":{"seq":5,"time":"1970-01-01T00:00:01Z"}}`; old {
						answer = `{"error":{"code":404,"err_code":10037}}`
					}
				}
				_ = m.Respond([]byte(answer))
			})
			check(t, err)
			check(t, nc.FlushTimeout(time.Minute))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if got, err := c.ask(ctx, backbone.NewClient(ctx, plain.ClientURL())); got != c.want || err != nil {
				t.Errorf("got %v and %v, want %v", got, err, c.want)
			}
		})
	}
}
