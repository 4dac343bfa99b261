package capture

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/bpf"
)

// A Tap records what one gateway sends from the VIPs. It sees the link after
// the gate, so a fenced segment never shows.
type Tap struct {
	*recorder
	gateway string
	vips    []netip.Addr
	flows   map[Flow][]Segment
}

// Open starts a tap on a link of the calling thread's network namespace.
func Open(gateway, link string, vips ...netip.Addr) (*Tap, error) {
	return open(gateway, link, outgoing, vips)
}

// OpenAtClient is like [Open], but records what comes in from the VIPs, whether or not a firewall then drops it.
func OpenAtClient(client, link string, vips ...netip.Addr) (*Tap, error) {
	return open(client, link, incoming, vips)
}

func open(gateway, link string, direction bpf.JumpTest, vips []netip.Addr) (*Tap, error) {
	// The kernel never attaches a tap whose link comes up while its ring is being made.
	l, err := net.InterfaceByName(link)
	if err == nil && l.Flags&net.FlagUp == 0 {
		err = errors.New("the link is down")
	}
	t := &Tap{gateway: gateway, vips: vips, flows: map[Flow][]Segment{}}
	if err == nil {
		t.recorder, err = record(link, direction, t.keep)
	}
	if err != nil {
		return nil, fmt.Errorf("capture on %s of %s: %w", link, gateway, err)
	}
	return t, nil
}

func (t *Tap) keep(frame []byte, wireLen int, when time.Duration) bool {
	flow, s, ok := parse(frame, wireLen)
	if ok = ok && slices.Contains(t.vips, flow.Server.Addr()); ok {
		s.Time = when
		t.flows[flow] = append(t.flows[flow], s)
	}
	return ok
}

// Stop ends the recording early, and lets go of the link. Close still reports on it.
func (t *Tap) Stop() { _, _ = t.close() }

// A Trace is what several taps saw.
type Trace struct {
	Gateways []string
	Flows    map[Flow][]Segment // in no order
	Dropped  int                // packets that the taps missed
}

// Close closes the taps and puts their records together.
func Close(taps []*Tap) (Trace, error) {
	trace := Trace{Flows: map[Flow][]Segment{}}
	var errs []error
	for i, t := range taps {
		dropped, err := t.close()
		errs = append(errs, err)
		trace.Gateways = append(trace.Gateways, t.gateway)
		trace.Dropped += dropped
		for flow, segments := range t.flows {
			for j := range segments {
				segments[j].Gateway = uint16(i)
			}
			trace.Flows[flow] = append(trace.Flows[flow], segments...)
			delete(t.flows, flow)
		}
	}
	return trace, errors.Join(errs...)
}

// Gateway is the name that the tap was opened with.
func (t *Tap) Gateway() string { return t.gateway }
