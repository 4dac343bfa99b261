package backbone

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// This file has what the log needs of a NATS of your own, besides that it syncs.

const (
	// leastPayload is what a router's full batch needs.
	leastPayload = 128<<10 + envelope
	// leastMinor is the release of NATS 2 that first fetches a batch of messages, and finds one by its time.
	leastMinor = 11
)

// ErrUnfit is wrapped by the error for a NATS of your own that cannot be the log until its operator changes something.
var ErrUnfit = errors.New("this NATS cannot be the log")

func unfit(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrUnfit, fmt.Errorf(format, args...))
}

func checkServer(addr, version string, maxPayload int64) error {
	var major, minor int
	if _, err := fmt.Sscanf(version, "%d.%d", &major, &minor); err != nil || major < 2 || major == 2 && minor < leastMinor {
		return unfit("%s has version %q, and needs 2.%d or later", addr, version, leastMinor)
	} else if maxPayload < leastPayload {
		return unfit("%s has a max_payload of %d, and needs %d or more", addr, maxPayload, leastPayload)
	}
	return nil
}

// checkReplicated refuses the releases whose clusters erase a stream once all their disks have been full.
func checkReplicated(addr, version string, replicas int) error {
	has := make([]int, 3)
	if _, _ = fmt.Sscanf(version, "%d.%d.%d", &has[0], &has[1], &has[2]); replicas > 1 && slices.Compare(has, []int{2, 12, 15}) < 0 {
		return unfit("%s has version %q, and with replicas needs 2.12.15 or later", addr, version)
	}
	return nil
}

func checkConnected(nc *nats.Conn) error {
	return checkServer(nc.ConnectedAddr(), nc.ConnectedServerVersion(), nc.MaxPayload())
}

// checkSettings names those with which a stream would lose, repeat or refuse messages.
func checkSettings(c jetstream.StreamConfig) error {
	var wrong []string
	need := func(has bool, what string) {
		if !has {
			wrong = append(wrong, what)
		}
	}
	need(len(c.Subjects) == 1 && c.Subjects[0] == publishSubject && c.SubjectTransform == nil, "the one subject "+publishSubject)
	need(c.RePublish != nil && *c.RePublish == jetstream.RePublish{Source: publishSubject, Destination: storedSubject}, "republish to "+storedSubject)
	need(c.Storage == jetstream.FileStorage, "storage: file")
	need(c.PersistMode == jetstream.DefaultPersistMode, "persist_mode: default")
	need(c.Retention == jetstream.LimitsPolicy, "retention: limits")
	need(c.Discard == jetstream.DiscardOld, "discard: old")
	need(c.Duplicates >= duplicateWindow, "duplicate_window: "+duplicateWindow.String())
	need(c.Metadata[ceilingKey] == "" || c.MaxBytes <= 0, "no max_bytes") // an earlier release's has one until a router starts
	need(c.MaxAge == 0, "no max_age")
	need(c.MaxMsgs <= 0 && c.MaxMsgsPerSubject <= 0, "no max_msgs or max_msgs_per_subject")
	need(c.MaxMsgSize <= 0, "no max_msg_size")
	need(c.AllowDirect, "allow_direct")
	need(!c.NoAck, "no no_ack")
	need(!c.DenyPurge && !c.Sealed, "no deny_purge or sealed")
	need(len(c.Sources) == 0, "no sources")
	if len(wrong) > 0 {
		return unfit("its stream %s has other settings, and needs: %s", streamName, strings.Join(wrong, "; "))
	}
	return nil
}

// checkAccount fails if the account may not keep so many bytes on each replica.
func checkAccount(ctx context.Context, js jetstream.JetStream, bytes int64, replicas int) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	account, err := js.AccountInfo(ctx)
	if err != nil {
		return explain(js.Conn(), err)
	}
	tier, tiered := account.Tiers[fmt.Sprint("R", replicas)]
	if !tiered {
		tier, bytes = account.Tier, bytes*int64(replicas)
	}
	if most := tier.Limits.MaxStore; most >= 0 && most < bytes {
		return unfit("its account has a max_file of %d, and needs %d or more", most, bytes)
	}
	return nil
}

// checkPermissions sends what changes nothing to each subject. NATS answers a forbidden request only with a remark on the side.
func checkPermissions(ctx context.Context, nc *nats.Conn, more ...string) error {
	for _, subject := range []string{nc.NewInbox(), storedSubject} {
		if sub, err := nc.SubscribeSync(subject); err == nil {
			_ = sub.Unsubscribe() // the flush fails too
		}
	}
	subjects := []string{nc.NewInbox(), publishSubject, findSubject}
	for _, api := range append(more, "STREAM.INFO", "STREAM.MSG.GET", "STREAM.UPDATE", "DIRECT.GET") {
		subjects = append(subjects, "$JS.API."+api+"."+streamName)
	}
	for _, subject := range subjects {
		_ = nc.PublishMsg(&nats.Msg{Subject: subject, Header: nats.Header{nats.ExpectedStreamHdr: {"none"}}, Data: []byte(`{"name":"none","filter":"none"}`)})
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return explain(nc, nc.FlushWithContext(ctx))
}

// explain puts the cause in place of an error that hides it.
func explain(nc *nats.Conn, err error) error {
	switch remark := nc.LastError(); {
	case errors.Is(remark, nats.ErrPermissionViolation):
		return unfit("this user lacks a permission: %w", remark)
	case errors.Is(err, jetstream.ErrJetStreamNotEnabled), errors.Is(err, jetstream.ErrJetStreamNotEnabledForAccount), errors.Is(err, nats.ErrNoResponders):
		return fmt.Errorf("JetStream is off for this server or account, or has yet to start: %w", err)
	}
	return err
}

// refused is true of a failure that only an operator can mend.
func refused(err error) bool {
	return errors.Is(err, ErrUnfit) || errors.Is(err, nats.ErrAuthorization) || misnamed(err)
}

// misnamed is true of a certificate that does not vouch for the server.
func misnamed(err error) bool { return errors.As(err, new(*tls.CertificateVerificationError)) }

// Check returns once the log answers, and can be used. Call it as a program starts: other calls wait
// for an operator to mend what is wrong, while this names it, with [ErrUnfit] or [nats.ErrAuthorization].
func (c *Client) Check(ctx context.Context) error {
	for {
		l, err := c.connectUnless(ctx, refused)
		if err != nil || l.embedded {
			return err
		}
		if err = checkPermissions(ctx, l.nc); err == nil {
			err = l.monitors.check(ctx, l.stream.CachedInfo())
		}
		if err == nil || l.ctx.Err() == nil {
			return err
		}
	}
}
