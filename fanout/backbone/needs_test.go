package backbone_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func wantNamed(t *testing.T, err error, cause string) {
	if t.Helper(); err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, which does not name %q", err, cause)
	}
}

func deny(subject string) func(*server.Options) {
	return func(o *server.Options) {
		o.Users = []*server.User{{Username: "guest", Password: "x", Permissions: &server.Permissions{Publish: &server.SubjectPermission{Deny: []string{subject}}}}}
		o.NoAuthUser = "guest"
	}
}

func TestWhatANATSLacksIsNamedAtTheStart(t *testing.T) {
	t.Parallel()
	for cause, spoil := range map[string]func(*server.Options){
		"JetStream is off": func(o *server.Options) { o.JetStream = false },
		"max_payload":      func(o *server.Options) { o.MaxPayload = 64 << 10 },
		"max_file_store":   func(o *server.Options) { o.JetStreamMaxStore = 1 << 20 },
		"fanout.publish":   deny("fanout.publish"),
		"STREAM.INFO":      deny("$JS.API.STREAM.INFO.*"),
		"STREAM.CREATE":    deny("$JS.API.STREAM.CREATE.*"),
		"STREAM.PURGE":     deny("$JS.API.STREAM.PURGE.*"),
		"DIRECT.GET":       deny("$JS.API.DIRECT.>"),
	} {
		options := stock(t, true)
		spoil(options)
		url, _ := runStock(t, options)
		wantNamed(t, create(t, url), cause)
	}
}

func TestAClientNamesWhatItLacksAndItsCheckChangesNothing(t *testing.T) {
	t.Parallel()
	options := stock(t, true)
	url, stop := runStock(t, options)
	check(t, create(t, url))
	client := backbone.NewClient(t.Context(), url)
	publish(t, client, numbered(1, 3)...)
	check(t, errors.Join(create(t, url), client.Check(t.Context())))
	if page, err := client.Fetch(t.Context(), 0); len(page) != 3 || head(t, client) != 3 {
		t.Errorf("the log has %v: %v", page, err)
	}
	for _, subject := range []string{"$JS.API.STREAM.INFO.fanout", "$JS.API.STREAM.MSG.GET.fanout"} {
		stop()
		deny(subject)(options)
		_, stop = runStock(t, options)
		wantNamed(t, backbone.NewClient(t.Context(), url).Check(t.Context()), subject)
	}
}

func TestANATSThatIsTooOldIsRefusedByItsVersion(t *testing.T) {
	t.Parallel()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer ln.Close()
	go func() {
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			defer c.Close()
			fmt.Fprint(c, `INFO {"version":"2.10.29","headers":true,"max_payload":1048576}`+"\r\n")
			_, _ = c.Read(make([]byte, 1024))
			fmt.Fprint(c, "PONG\r\n")
		}
	}()
	wantNamed(t, create(t, ln.Addr().String()), `version "2.10.29", and needs 2.11`)
	wantNamed(t, backbone.NewClient(t.Context(), ln.Addr().String()).Check(t.Context()), `version "2.10.29", and needs 2.11`)
}

// change edits the stream's settings, as an operator may.
func change(t *testing.T, url string, edit func(*jetstream.StreamConfig)) {
	nc, err := nats.Connect(url, nats.Timeout(time.Minute))
	check(t, err)
	defer nc.Close()
	js, err := jetstream.New(nc)
	check(t, err)
	stream, err := js.Stream(t.Context(), "fanout")
	check(t, err)
	config := stream.CachedInfo().Config
	edit(&config)
	_, err = js.UpdateStream(t.Context(), config)
	check(t, err)
}

func TestAStreamWithOtherSettingsIsRefusedByName(t *testing.T) {
	t.Parallel()
	for cause, spoil := range map[string]func(*jetstream.StreamConfig){
		"duplicate_window": func(c *jetstream.StreamConfig) { c.Duplicates = time.Minute },
		"max_bytes":        func(c *jetstream.StreamConfig) { c.MaxBytes = 1 << 20 },
		"discard":          func(c *jetstream.StreamConfig) { c.Discard = jetstream.DiscardNew },
		"max_age":          func(c *jetstream.StreamConfig) { c.MaxAge = time.Hour },
		"max_msg_size":     func(c *jetstream.StreamConfig) { c.MaxMsgSize = 1000 },
		"allow_direct":     func(c *jetstream.StreamConfig) { c.AllowDirect = false },
	} {
		url, _ := runStock(t, stock(t, true))
		check(t, create(t, url))
		change(t, url, spoil)
		client := backbone.NewClient(t.Context(), url)
		for _, err := range []error{create(t, url), client.Check(t.Context()), publishOne(t, client)} {
			wantNamed(t, err, cause)
		}
	}
}

func TestAFullLogHoldsPublishersAndForgetsNoID(t *testing.T) {
	t.Parallel()
	options := stock(t, true)
	url, stop := runStock(t, options)
	check(t, create(t, url)) // which has room for 2 MiB
	client := backbone.NewClient(t.Context(), url)
	check(t, client.Route(t.Context()))
	pubs := numbered(1, 30)
	for i := range pubs {
		pubs[i].Payload = make([]byte, 100_000)
	}
	publish(t, client, pubs[:19]...)
	stop()
	runStock(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := client.Publish(ctx, pubs[19:]...); err == nil || head(t, client) != 19 {
		t.Fatalf("the log has taken %d messages: %v", head(t, client), err)
	} else if page, err := client.Fetch(t.Context(), 0); err != nil || page[0].Seq != 1 {
		t.Fatal("the first message has gone:", err)
	}
	backbonetest.Age(t, url, 1<<20)
	if seqs := publish(t, client, pubs[19:22]...); !slices.Equal(seqs, []uint64{20, 21, 22}) {
		t.Errorf("once it has room: %v", seqs)
	}
}

// Each of these calls finds room, since none has been stored yet.
func TestABurstThatPassesTheCeilingDiscardsNothing(t *testing.T) {
	t.Parallel()
	url, _ := runStock(t, stock(t, true))
	check(t, create(t, url))
	client := backbone.NewClient(t.Context(), url)
	publish(t, client, numbered(1, 1)...)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for _, p := range numbered(2, 60) {
		p.Payload = make([]byte, 200_000)
		calls.Go(func() { _, _ = client.Publish(ctx, p) })
	}
	calls.Wait()
	if page, err := client.Fetch(t.Context(), 0); err != nil || page[0].Seq != 1 {
		t.Fatal("the first message has gone:", err)
	}
}

func TestAPublicationThatTheLogCouldNeverStoreIsTooLarge(t *testing.T) {
	t.Parallel()
	url, _ := runStock(t, stock(t, true))
	check(t, create(t, url))
	_, err := backbone.NewClient(t.Context(), url).Publish(t.Context(), backbone.Publication{ID: "1", Topic: "t", Payload: make([]byte, 300_000)})
	if !errors.Is(err, backbone.ErrTooLarge) {
		t.Errorf("got %v", err)
	}
}

// Each client last saw the log empty, and sends too little to look again.
func TestManyPublishersCannotMakeAFullLogForgetAnID(t *testing.T) {
	t.Parallel()
	options := stock(t, true)
	url, stop := runStock(t, options)
	check(t, create(t, url)) // which has room for 2 MiB
	others := make([]*backbone.Client, 16)
	for i := range others {
		others[i] = backbone.NewClient(t.Context(), url)
		head(t, others[i])
	}
	client, pubs := backbone.NewClient(t.Context(), url), numbered(1, 19)
	for i := range pubs {
		pubs[i].Payload = make([]byte, 100_000)
	}
	publish(t, client, pubs...)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for i, p := range numbered(20, 19+len(others)) {
		p.Payload = make([]byte, 30_000)
		calls.Go(func() { _, _ = others[i].Publish(ctx, p) })
	}
	calls.Wait()
	stop()
	runStock(t, options)
	if page, err := client.Fetch(t.Context(), 0); err != nil {
		t.Fatal(err)
	} else if page[0].Seq != 1 {
		t.Errorf("NATS has restarted without the messages before %d, by which it knows their IDs", page[0].Seq)
	}
}

func TestASmallerRetentionDiscardsNothingYoung(t *testing.T) {
	t.Parallel()
	url, _ := runStock(t, stock(t, true))
	nc, err := backbone.Connect(t.Context(), url)
	check(t, err)
	check(t, backbone.CreateStream(t.Context(), nc, 8<<20, 1))
	client, pubs := backbone.NewClient(t.Context(), url), numbered(1, 6)
	for i := range pubs {
		pubs[i].Payload = make([]byte, 500_000)
	}
	publish(t, client, pubs...)
	change(t, url, func(c *jetstream.StreamConfig) { c.Metadata["fanout.retention"] = "1048576" })
	check(t, create(t, url))
	if page, err := client.Fetch(t.Context(), 0); err != nil || page[0].Seq != 1 {
		t.Fatal("the first message has gone:", err)
	}
}

func TestARouterTakesMaxBytesOffAnEarlierStream(t *testing.T) {
	t.Parallel()
	for name, earlier := range map[string]func(*jetstream.StreamConfig){
		"10ca791": func(c *jetstream.StreamConfig) { c.MaxBytes, c.Metadata = 1<<20, nil },
		"63ae1b46": func(c *jetstream.StreamConfig) {
			c.MaxBytes, c.Metadata = 1<<20, map[string]string{"fanout.identity": "7"}
		},
	} {
		url, _ := runStock(t, stock(t, true))
		check(t, create(t, url))
		publish(t, backbone.NewClient(t.Context(), url), numbered(1, 3)...)
		change(t, url, earlier)
		check(t, create(t, url))
		change(t, url, func(c *jetstream.StreamConfig) {
			if c.MaxBytes > 0 {
				t.Errorf("%s: max_bytes is %d", name, c.MaxBytes)
			}
		})
		client := backbone.NewClient(t.Context(), url)
		publish(t, client, numbered(1, 4)...)
		if page, err := client.Fetch(t.Context(), 0); len(page) != 4 || page[0].Seq != 1 {
			t.Errorf("%s: the log has %v: %v", name, page, err)
		}
	}
}

func TestAnAccountsLimitsAreNamedAtTheStart(t *testing.T) {
	t.Parallel()
	for cause, limits := range map[string]server.JetStreamAccountLimits{
		"max_file of 1048576": {MaxStore: 1 << 20},
		"no max_bytes":        {MaxStore: 4 << 20, MaxBytesRequired: true},
	} {
		own := runServer(t, stock(t, true))
		check(t, own.GlobalAccount().UpdateJetStreamLimits(map[string]server.JetStreamAccountLimits{"": limits}))
		wantNamed(t, create(t, own.ClientURL()), cause)
	}
}

func TestALogThatHasOverfilledItsServerKeepsAllAndResumes(t *testing.T) {
	t.Parallel()
	options := stock(t, true)
	options.JetStreamMaxStore = 2 << 20
	url, stop := runStock(t, options)
	check(t, create(t, url))
	stored := 0
	for stored < 30 && sendUnchecked(t, url, fmt.Sprint("early", stored), 100_000) == nil {
		stored++
	}
	stop()
	runStock(t, options)
	client := backbone.NewClient(t.Context(), url)
	check(t, errors.Join(create(t, url), client.Route(t.Context())))
	if page, err := client.Fetch(t.Context(), 0); err != nil || page[0].Seq != 1 || stored == 30 || head(t, client) != uint64(stored) {
		t.Fatalf("NATS took %d messages, and has refused none or lost some: %v", stored, err)
	}
	backbonetest.Age(t, url, 1<<20)
	check(t, publishOne(t, client))
}
