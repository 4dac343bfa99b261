package backbone_test

import (
	"net/netip"
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

// settingsAfter returns the stream's, once a router has started with that retention.
func settingsAfter(t *testing.T, url string, retention int64) jetstream.StreamConfig {
	t.Helper()
	nc, err := backbone.Connect(t.Context(), url)
	check(t, err)
	check(t, backbone.CreateStream(t.Context(), nc, retention, 0))
	_, config := settings(t, url)
	return config
}

func settings(t *testing.T, url string) (jetstream.JetStream, jetstream.StreamConfig) {
	t.Helper()
	nc, err := backbone.Connect(t.Context(), url)
	check(t, err)
	js, err := jetstream.New(nc)
	check(t, err)
	stream, err := js.Stream(t.Context(), "fanout")
	check(t, err)
	return js, stream.CachedInfo().Config
}

func TestARoutersStartKeepsWhatOthersHaveSet(t *testing.T) {
	t.Parallel()
	url, _ := runStock(t, stock(t, true))
	settingsAfter(t, url, 8<<20)
	change(t, url, func(c *jetstream.StreamConfig) {
		c.Description, c.Duplicates, c.Compression, c.Metadata["owner"] = "scores", time.Hour, jetstream.S2Compression, "sport"
	})
	_, want := settings(t, url)
	for _, retention := range []int64{1 << 20, 0} {
		if got := settingsAfter(t, url, retention); !reflect.DeepEqual(got, want) {
			t.Fatalf("a retention of %d made\n%+v of\n%+v", retention, got, want)
		}
	}
	want.Metadata["fanout.retention"], want.Metadata["fanout.ceiling"] = strconv.Itoa(9<<20), strconv.Itoa(18<<20)
	if got := settingsAfter(t, url, 9<<20); !reflect.DeepEqual(got, want) {
		t.Fatalf("a larger retention made\n%+v, want\n%+v", got, want)
	}
}

func TestTheSizeOfTheLastReleasesStreamBecomesItsRetention(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ size, given int64 }{{8 << 20, 1 << 20}, {8 << 20, 0}, {-1, 1 << 20}, {-1, 0}} {
		url, _ := runStock(t, stock(t, true))
		settingsAfter(t, url, 1<<20)
		change(t, url, func(config *jetstream.StreamConfig) {
			config.MaxBytes, config.Metadata = c.size, map[string]string{"fanout.identity": "7"}
		})
		if got := settingsAfter(t, url, c.given).Metadata["fanout.retention"]; got != strconv.FormatInt(c.size, 10) {
			t.Errorf("%+v: the retention is %s", c, got)
		}
		check(t, publishOne(t, backbone.NewClient(t.Context(), url)))
	}
}

func TestARouterThatIsGivenFewerReplicasDiscardsNone(t *testing.T) {
	t.Parallel()
	url := runThree(t, func(int, *server.Options) {})[0].ClientURL()
	replicate(t, url, 3)
	if has := replicate(t, url, 1); has != 3 {
		t.Errorf("%d replicas are left", has)
	}
}

func TestTheLastReleasesLogStartsWithAFarSmallerRetention(t *testing.T) {
	t.Parallel()
	dir, addr := t.TempDir(), netip.AddrPortFrom(backbonetest.Host(), 0)
	log := backbonetest.StartAt(t, addr, dir, 64<<30)
	publish(t, backbone.NewClient(t.Context(), log.Addr().String()), numbered(1, 3)...)
	js, config := settings(t, log.Addr().String())
	config.MaxBytes = 64 << 30
	_, err := js.UpdateStream(t.Context(), config)
	check(t, err)
	log.Close()

	log = backbonetest.StartAt(t, addr, dir, 1<<20)
	if got := head(t, backbone.NewClient(t.Context(), log.Addr().String())); got != 3 {
		t.Errorf("it has %d messages of 3", got)
	}
}
