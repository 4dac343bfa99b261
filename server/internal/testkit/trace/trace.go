// Package trace writes the protocol's events and actions for people to read.
// It expects a test's fleet, in which gateway N is at an address that ends in
// N, and flows differ in their clients' ports.
package trace

import (
	"fmt"
	"net/netip"
	"reflect"
	"strings"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var (
	phases = []string{"free", "holding", "frozen", "committed", "aborted", "dormant", "active"}
	states = []string{"none", "half-open", "open", "time-wait"}
)

// Describe returns an event or an action on one line, without its empty fields.
func Describe(v any) string {
	if m, ok := v.(handoff.Message); ok {
		return fmt.Sprintf("%s>%s #%d %s", value(m.From), value(m.To), m.ID, Describe(m.Body))
	}
	if answers, ok := v.(handoff.Answers); ok {
		return "Answers " + value(answers)
	}
	described := reflect.Indirect(reflect.ValueOf(v))
	return strings.TrimSpace(described.Type().Name() + " " + fields(described))
}

func fields(v reflect.Value) string {
	var parts []string
	for i := range v.NumField() {
		if !v.Type().Field(i).IsExported() {
			continue
		}
		name, field := strings.ToLower(v.Type().Field(i).Name), v.Field(i)
		switch field.Interface().(type) {
		case handoff.Loan:
			parts = append(parts, fields(field))
		case steering.Bucket, steering.Slot, steering.Phase, steering.Route, steering.Flow, steering.Claim, handoff.KernelState:
			parts = append(parts, value(field.Interface()))
		case []byte: // a snapshot is opaque
		default:
			if !field.IsZero() {
				parts = append(parts, name+"="+value(field.Interface()))
			}
		}
	}
	return strings.Join(parts, " ")
}

func value(v any) string {
	switch v := v.(type) {
	case netip.Addr:
		return fmt.Sprintf("gw%d", v.As16()[15])
	case steering.Peer:
		return fmt.Sprintf("%s.%d", value(v.Addr), v.Incarnation)
	case steering.Flow:
		return fmt.Sprintf("flow%d", v.Client.Port())
	case steering.Bucket:
		return fmt.Sprintf("bucket%d", v)
	case steering.Slot:
		return fmt.Sprintf("slot%d", v)
	case steering.Claim:
		return fmt.Sprintf("bucket%d@%d", v.Bucket, v.Epoch)
	case steering.Phase:
		return phases[v]
	case steering.Route:
		return route(v)
	case handoff.KernelState:
		return states[v]
	case time.Duration:
		return v.Round(time.Microsecond).String()
	case reason.Reason:
		return fmt.Sprintf("%v:%q", v.Code, v.Text)
	case string:
		return fmt.Sprintf("%q", v)
	}
	return composite(reflect.ValueOf(v))
}

func composite(v reflect.Value) string {
	switch v.Kind() {
	case reflect.Struct:
		return "{" + fields(v) + "}"
	case reflect.Slice:
		items := make([]string, v.Len())
		for i := range items {
			items[i] = value(v.Index(i).Interface())
		}
		return "[" + strings.Join(items, " ") + "]"
	}
	return fmt.Sprint(v)
}

func route(r steering.Route) string {
	kind := "none"
	switch r.Kind {
	case steering.Local:
		if kind = "local"; r.Quiet {
			kind = "quietly-local"
		}
		if r.Peer.IsValid() {
			kind += ",copying:" + value(r.Peer)
		}
	case steering.Forward:
		if kind = "forward:" + value(r.Peer); r.Ceded {
			kind = "ceded:" + value(r.Peer)
		}
	case steering.InHandoff:
		if kind = "follow:" + value(r.Slot); r.Quiet {
			kind = "quietly-" + kind
		}
	}
	if r.SealedUntil != 0 {
		return fmt.Sprintf("%s@%d", kind, r.SealedUntil)
	}
	if r.Epoch != 0 {
		return fmt.Sprintf("%s@%d", kind, r.Epoch)
	}
	return kind
}
