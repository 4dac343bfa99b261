package backbone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"strconv"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// CreateStream prepares a NATS cluster of your own to be the backbone. It then needs at least one [Client.Route].
// The log keeps the latest retention bytes, and needs room for as much again for a busy five minutes.
// A log that exists keeps its settings, except that its retention and replicas may grow. With 0, a new one has [DefaultRetention], and 1 replica.
//
// It fails with [ErrUnfit], and names the cause, unless NATS has all that the log needs. Above all, its servers must
// show at their [MonitorPort] that they have sync_interval: always, or it also wraps [ErrNoSync].
func CreateStream(ctx context.Context, nc *nats.Conn, retention int64, replicas int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := checkConnected(nc); err != nil {
		return err
	} else if err := checkPermissions(ctx, nc, "STREAM.PURGE"); err != nil {
		return err
	}
	js, err := jetstream.New(nc)
	if err != nil {
		return err
	}
	config := newConfig()
	stream, err := awaitStream(ctx, js)
	if err == nil {
		config = configOf(stream.CachedInfo())
		err = checkSettings(config)
	} else if errors.Is(err, jetstream.ErrStreamNotFound) {
		err = checkPermissions(ctx, nc, "STREAM.CREATE")
	}
	adjust := func(c *jetstream.StreamConfig) { grow(c, retention, replicas) }
	adjust(&config)
	ceiling, copies := ceilingOf(config), config.Replicas
	if kept := retentionOf(config); cmp.Or(retention, kept) != kept || cmp.Or(replicas, copies) != copies {
		slog.Warn("the log keeps more than this router was given; to shrink it, edit its stream in NATS", "replicas", copies, retentionKey, kept)
	}
	servers := newMonitors(ctx, nc, 0)
	servers.room = ceiling
	if err != nil {
		return explain(nc, err)
	} else if err := checkReplicated(nc.ConnectedAddr(), nc.ConnectedServerVersion(), copies); err != nil {
		return err
	} else if err := servers.check(ctx, nil); err != nil {
		return err
	} else if err := checkAccount(ctx, js, ceiling, copies); err != nil {
		return err
	}
	var refusal *jetstream.APIError
	if err := createStream(ctx, nc, adjust); errors.As(err, &refusal) {
		return unfit("it refuses a stream with %d replicas and no max_bytes; see the account's limits: %w", copies, err)
	} else if err != nil {
		return err
	}
	if stream, err = js.Stream(ctx, streamName); err != nil {
		return fmt.Errorf("look for the new stream: %w", err)
	}
	return servers.check(ctx, stream.CachedInfo())
}

// grow takes nothing from a log that others share.
func grow(c *jetstream.StreamConfig, retention int64, replicas int) {
	if has := storedRetention(*c); has < 0 || retention >= 0 && has > retention {
		retention = has
	}
	retention = cmp.Or(retention, DefaultRetention)
	setRoom(c, retention, 2*retention)
	c.Replicas = max(c.Replicas, replicas)
}

// storedRetention is zero for a stream that has never been given one.
func storedRetention(c jetstream.StreamConfig) int64 {
	if c.Metadata[identityKey] == "" {
		return max(retentionOf(c), 0)
	}
	return retentionOf(c)
}

// awaitStream asks until the cluster has a leader, before which it drops a question or refuses it.
func awaitStream(ctx context.Context, js jetstream.JetStream) (jetstream.Stream, error) {
	for {
		try, cancel := context.WithTimeout(ctx, linkTimeout)
		stream, err := js.Stream(try, streamName)
		if errors.Is(err, errNoLeader) {
			<-try.Done()
		}
		late := err != nil && try.Err() != nil
		if cancel(); !late {
			return stream, err
		} else if ctx.Err() != nil {
			return nil, fmt.Errorf("its JetStream does not answer; is a majority of its servers up? %w", err)
		}
	}
}

var errNoLeader = &jetstream.APIError{ErrorCode: jetstream.ErrorCode(server.JSClusterNotAvailErr)}

func newIdentity() string { return strconv.FormatUint(rand.Uint64()|1, 10) }

func newConfig() jetstream.StreamConfig {
	return jetstream.StreamConfig{
		Name:        streamName,
		Subjects:    []string{publishSubject},
		Replicas:    1,
		Duplicates:  duplicateWindow,
		AllowDirect: true,
		Metadata:    map[string]string{identityKey: newIdentity()},
		RePublish:   &jetstream.RePublish{Source: publishSubject, Destination: storedSubject},
	}
}

// configOf returns a copy whose metadata may be changed.
func configOf(info *jetstream.StreamInfo) jetstream.StreamConfig {
	config := info.Config
	config.Metadata = maps.Collect(maps.All(config.Metadata)) // which may be nil
	return config
}

// createStream changes nothing of a stream that exists but what adjust does.
func createStream(ctx context.Context, nc *nats.Conn, adjust func(*jetstream.StreamConfig)) error {
	js, err := jetstream.New(nc)
	if err != nil {
		return err
	}
	stream, err := js.Stream(ctx, streamName)
	if errors.Is(err, jetstream.ErrStreamNotFound) {
		config := newConfig()
		adjust(&config)
		if _, err = js.CreateStream(ctx, config); !errors.Is(err, jetstream.ErrStreamNameAlreadyInUse) {
			return err
		}
		stream, err = js.Stream(ctx, streamName) // another router was first
	}
	if err != nil {
		return err
	}
	has, config := configOf(stream.CachedInfo()), configOf(stream.CachedInfo())
	adjust(&config)
	config.Metadata[identityKey] = cmp.Or(config.Metadata[identityKey], strconv.FormatUint(identity(stream.CachedInfo()), 10))
	if reflect.DeepEqual(has, config) {
		return nil // to write the identity back could undo a change to it
	}
	_, err = js.UpdateStream(ctx, config)
	if has.Metadata[ceilingKey] = config.Metadata[ceilingKey]; reflect.DeepEqual(has, config) {
		return nil // a full disk must not stop a start for the sake of the ceiling
	}
	return err
}
