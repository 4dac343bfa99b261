package backbone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// leastPayload is what a router's full batch needs.
const leastPayload = 128<<10 + envelope

// A StreamOption changes what [CreateStream] demands.
type StreamOption int

// AssumeSync is your word that the servers sync, for those that cannot be asked.
//
// It lets you use a NATS whose monitoring port is closed, and gains no speed. It is off since a power loss takes confirmed messages if you are
// wrong. Give it only when you have seen sync_interval: always on every server. See journal/L2-log-power-loss.md.
const AssumeSync StreamOption = 1

// CreateStream prepares a NATS cluster of your own to be the backbone. It then needs at least one [Client.Route].
// Every server must have sync_interval: always, or a power loss takes messages that were confirmed. So it fails with [ErrNoSync]
// if one says otherwise at its [MonitorPort], or if the log is new and the one that nc is connected to cannot be asked.
func CreateStream(ctx context.Context, nc *nats.Conn, retention int64, replicas int, options ...StreamOption) error {
	if nc.MaxPayload() < leastPayload {
		return fmt.Errorf("NATS has a max_payload of %d, and the backbone needs %d", nc.MaxPayload(), leastPayload)
	}
	var servers monitors
	defer servers.transport.CloseIdleConnections()
	if err := servers.check(ctx, nc); err != nil {
		return err
	}
	if !slices.Contains(options, AssumeSync) {
		if err := refuseUnasked(ctx, nc); err != nil {
			return err
		}
	}
	return createStream(ctx, nc, retention, replicas, map[string]string{})
}

// refuseUnasked spares a log that exists: a monitoring port must not keep its routers from restarting.
func refuseUnasked(ctx context.Context, nc *nats.Conn) error {
	syncs, unasked := Syncs(ctx, nc)
	if syncs {
		return nil
	} else if unasked == nil {
		return fmt.Errorf("the NATS at %s does not sync, so %w", nc.ConnectedAddr(), ErrNoSync)
	}
	js, err := jetstream.New(nc)
	if err == nil {
		_, err = js.Stream(ctx, streamName)
	}
	if errors.Is(err, jetstream.ErrStreamNotFound) {
		return fmt.Errorf("cannot ask NATS whether it syncs (%w). If not, %w. Then give it http_port: %d, or pass AssumeSync", unasked, ErrNoSync, MonitorPort)
	}
	return err
}

func newIdentity() string { return strconv.FormatUint(rand.Uint64()|1, 10) }

// createStream keeps the identity of a stream that exists, unless metadata has another.
func createStream(ctx context.Context, nc *nats.Conn, retention int64, replicas int, metadata map[string]string) error {
	js, err := jetstream.New(nc)
	if err != nil {
		return err
	}
	config := jetstream.StreamConfig{
		Name:        streamName,
		Subjects:    []string{publishSubject},
		Replicas:    replicas,
		MaxBytes:    retention,
		Duplicates:  duplicateWindow,
		AllowDirect: true,
		Metadata:    metadata,
		RePublish:   &jetstream.RePublish{Source: publishSubject, Destination: storedSubject},
	}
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
	if metadata[identityKey] == "" && has.Metadata[identityKey] != "" && has.Metadata[embeddedKey] == metadata[embeddedKey] && has.MaxBytes == retention && has.Replicas == replicas {
		return nil // to write the identity back could undo a change to it
	}
	metadata[identityKey] = cmp.Or(metadata[identityKey], strconv.FormatUint(identity(stream.CachedInfo()), 10))
	_, err = js.UpdateStream(ctx, config)
	return err
}
