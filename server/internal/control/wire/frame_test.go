package wire_test

import (
	"fmt"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// fill gives every field a value that is not zero.
func fill(v reflect.Value) {
	switch v.Interface().(type) {
	case netip.Addr:
		v.Set(reflect.ValueOf(alice.Addr))
		return
	case netip.AddrPort:
		v.Set(reflect.ValueOf(flow6.Client))
		return
	}
	switch {
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			if field.CanSet() {
				fill(field)
			}
		}
		if terms, is := v.Addr().Interface().(*steering.Terms); is {
			terms.Sent = -time.Second
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(v.Index(0))
		fill(v.Index(1))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("text")
	case v.CanInt():
		v.SetInt(2)
	default:
		v.SetUint(2)
	}
}

func TestEveryFieldOfEveryMessageIsInItsFrame(t *testing.T) {
	all := []handoff.Body{handoff.Receipt{}}
	for _, body := range append(all, bodies...) {
		full := reflect.New(reflect.TypeOf(body)).Elem()
		fill(full)
		all = append(all, body, full.Interface().(handoff.Body))
	}
	for _, body := range all {
		if got, err := wire.ParseMessage(wire.AppendMessage(nil, message(body)), buckets); err != nil || !reflect.DeepEqual(got, message(body)) {
			t.Errorf("frame.go made %+v of %+v: %v", got.Body, body, err)
		}
	}
}

func TestMalformedFramesAreRefusedByName(t *testing.T) {
	frame := func(body handoff.Body) []byte { return wire.AppendMessage(nil, message(body)) }
	vote := frame(handoff.Vote{})
	for want, encoded := range map[string][]byte{
		"no body":                    frame(nil),
		"no incarnation":             wire.AppendMessage(nil, handoff.Message{From: steering.Peer{Addr: alice.Addr}, To: bob, Body: handoff.Ack{}}),
		"not a gateway's address":    wire.AppendMessage(nil, handoff.Message{From: alice, Body: handoff.Ack{}}),
		"bucket 16 in a fleet of 16": frame(handoff.Recall{Claim: steering.Claim{Bucket: buckets}}),
		"out of range":               frame(handoff.Admit{Floor: steering.MaxEpoch + 1}),
		"a duration of -1 ns":        frame(handoff.Prepare{Waited: -1}),
		"a count of -1":              frame(handoff.Receipt{Served: -1}),
		"too many legs":              frame(handoff.Prepare{Conns: []handoff.Conn{{Legs: make([]steering.Flow, handoff.MaxLegs+1)}}}),
		"an impossible age":          frame(handoff.Prepare{Openings: []steering.Opening{{Terms: steering.Terms{Sent: 1}}}}),
		"a refusal without a reason": frame(handoff.Vote{Refused: []handoff.Refusal{{Flow: flow4}}}),
		"a socket in state 200":      frame(handoff.Held{Flows: []handoff.HeldFlow{{State: 200}}}),
		"not the fields":             append(frame(handoff.Ack{}), 0),
		"that were expected":         append(vote[:len(vote)-8], 0xff, 0xff, 0xff, 0x7f, 0, 0, 0, 0), // two billion refusals
	} {
		if _, err := wire.ParseMessage(encoded, buckets); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error that says %q", err, want)
		}
	}
	for _, body := range bodies {
		for whole, n := frame(body), 0; n < len(whole); n++ {
			if m, err := wire.ParseMessage(whole[:n], buckets); err == nil {
				t.Errorf("%d of %d bytes were taken for %+v", n, len(whole), m)
			}
		}
	}
}

// What parses at all means the same when it is sent on.
func FuzzParseMessage(f *testing.F) {
	for _, body := range bodies {
		f.Add(wire.AppendMessage(nil, message(body)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, err := wire.ParseMessage(encoded, buckets)
		if err != nil {
			return
		}
		if again, err := wire.ParseMessage(wire.AppendMessage(nil, m), buckets); err != nil || !reflect.DeepEqual(again, m) {
			t.Errorf("%+v became %+v, %v", m, again, err)
		}
	})
}

func prepareOf(conns, size int) handoff.Prepare {
	p := handoff.Prepare{}
	for i := range conns {
		p.Conns = append(p.Conns, handoff.Conn{Flow: flow4, Epoch: 2, Snapshot: []byte(fmt.Sprintf("%*d", min(size, 9), i) + strings.Repeat("x", max(size-9, 0)))})
	}
	return p
}

func BenchmarkAPrepareOf48(b *testing.B) {
	m := message(prepareOf(48, 500))
	for b.Loop() {
		if _, err := wire.ParseMessage(wire.AppendMessage(make([]byte, 0, 28<<10), m), buckets); err != nil {
			b.Fatal(err)
		}
	}
}
