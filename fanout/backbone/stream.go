package backbone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// CreateStream prepares a NATS cluster of your own to be the backbone. It then needs at least one [Client.Route].
// The log keeps the latest retention bytes, and needs room for as much again for a busy five minutes. With 0 replicas, one that exists keeps its own, and a new one has 1.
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
	ceiling, copies := 2*retention, max(replicas, 1)
	stream, err := awaitStream(ctx, js)
	if err == nil {
		has := stream.CachedInfo().Config
		if has.MaxBytes == ceilingOf(has) { // an earlier build set that, and it is about to go
			has.MaxBytes = 0
		}
		copies, err = cmp.Or(replicas, has.Replicas), checkSettings(has)
	} else if errors.Is(err, jetstream.ErrStreamNotFound) {
		err = checkPermissions(ctx, nc, "STREAM.CREATE")
	}
	servers := newMonitors(ctx, nc, 0)
	servers.room = ceiling
	if err != nil {
		return explain(nc, err)
	} else if err := servers.check(ctx, nil); err != nil {
		return err
	} else if err := checkAccount(ctx, js, ceiling, copies); err != nil {
		return err
	}
	var refusal *jetstream.APIError
	if err := createStream(ctx, nc, streamConfig(retention, ceiling, replicas, map[string]string{})); errors.As(err, &refusal) {
		return unfit("it refuses a stream with %d replicas and no max_bytes; see the account's limits: %w", copies, err)
	} else if err != nil {
		return err
	}
	if stream, err = js.Stream(ctx, streamName); err != nil {
		return fmt.Errorf("look for the new stream: %w", err)
	}
	return servers.check(ctx, stream.CachedInfo())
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

func streamConfig(retention, ceiling int64, replicas int, metadata map[string]string) jetstream.StreamConfig {
	metadata[retentionKey], metadata[ceilingKey] = strconv.FormatInt(retention, 10), strconv.FormatInt(ceiling, 10)
	return jetstream.StreamConfig{
		Name:        streamName,
		Subjects:    []string{publishSubject},
		Replicas:    replicas,
		MaxBytes:    -1, // see room.go
		Duplicates:  duplicateWindow,
		AllowDirect: true,
		Metadata:    metadata,
		RePublish:   &jetstream.RePublish{Source: publishSubject, Destination: storedSubject},
	}
}

// createStream keeps the identity of a stream that exists, unless config has another.
func createStream(ctx context.Context, nc *nats.Conn, config jetstream.StreamConfig) error {
	js, err := jetstream.New(nc)
	if err != nil {
		return err
	}
	metadata := config.Metadata
	stream, err := js.Stream(ctx, streamName)
	if errors.Is(err, jetstream.ErrStreamNotFound) {
		metadata[identityKey] = newIdentity()
		if _, err = js.CreateStream(ctx, config); !errors.Is(err, jetstream.ErrStreamNameAlreadyInUse) {
			return err
		}
		delete(metadata, identityKey)
		stream, err = js.Stream(ctx, streamName) // another router was first
	}
	if err != nil {
		return err
	}
	has := stream.CachedInfo().Config
	config.Replicas = cmp.Or(config.Replicas, has.Replicas)
	same := metadata[identityKey] == "" && has.Metadata[identityKey] != "" && has.Metadata[embeddedKey] == metadata[embeddedKey] &&
		retentionOf(has) == retentionOf(config) && has.MaxBytes == config.MaxBytes && has.Replicas == config.Replicas
	if same && ceilingOf(has) == ceilingOf(config) {
		return nil // to write the identity back could undo a change to it
	}
	metadata[identityKey] = cmp.Or(metadata[identityKey], strconv.FormatUint(identity(stream.CachedInfo()), 10))
	if _, err = js.UpdateStream(ctx, config); same { // a full disk must not stop a start for the sake of the ceiling
		return nil
	}
	return err
}
