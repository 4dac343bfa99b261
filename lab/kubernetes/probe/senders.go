package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"

	"github.com/tidewater/relay/server/internal/kernel/netns"
	"github.com/tidewater/relay/server/lab/judge/capture"
)

// senders watches one drain, in which a connection may move once.
func senders(args []string) error {
	flags := flag.NewFlagSet("senders", flag.ExitOnError)
	var vips, egress netip.Prefix
	flags.TextVar(&vips, "vips", netip.MustParsePrefix("192.0.2.0/30"), "a `prefix` that has the VIPs")
	flags.TextVar(&egress, "egress", netip.MustParsePrefix("10.76.9.0/26"), "the egress `prefix`")
	_ = flags.Parse(args) // it exits instead
	var taps []*capture.Tap
	for _, name := range flags.Args() {
		space, err := os.Open("/run/netns/" + name)
		if err != nil {
			return err
		}
		err = netns.Enter(space, func() error {
			tap, err := capture.Open(name, "eth0", slices.Concat(addrsIn(vips), addrsIn(egress))...)
			taps = append(taps, tap)
			return err
		})
		if space.Close(); err != nil {
			return err
		}
	}
	<-untilTold()
	trace, err := capture.Close(taps)
	if err != nil {
		return err
	}
	return errors.Join(judge("to clients", trace, vips), judge("to backends", trace, egress))
}

func judge(leg string, trace capture.Trace, from netip.Prefix) error {
	trace.Flows = maps.Clone(trace.Flows)
	maps.DeleteFunc(trace.Flows, func(f capture.Flow, _ []capture.Segment) bool { return !from.Contains(f.Server.Addr()) })
	for _, segments := range trace.Flows {
		fillSYNs(segments)
	}
	summary := capture.Check(trace, capture.Expectations{MaxMoves: 1})
	// The edge passes each visitor's end on to the other leg. Whether anybody else's was ended is for the clients to say.
	breaches := slices.DeleteFunc(summary.Breaches, func(b capture.Breach) bool { return b.Rule == capture.EarlyFIN || b.Rule == capture.SentReset })
	switch {
	case len(breaches) > 0:
		return fmt.Errorf("%s: %+v", leg, breaches)
	case summary.Moved == 0 || summary.Dropped > 0:
		return fmt.Errorf("%s: the capture saw %d connections move, and missed %d packets", leg, summary.Moved, summary.Dropped)
	}
	fmt.Printf("%s: %d segments of %d connections, of which %d moved; none had two senders\n", leg, summary.Segments, summary.Connections, summary.Moved)
	return nil
}

// fillSYNs gives a leg's SYN the acknowledgement that follows it. The checker is for servers, which always send one,
// and would take a SYN's zero to be ahead of half of all numbers.
func fillSYNs(segments []capture.Segment) {
	slices.SortStableFunc(segments, func(a, b capture.Segment) int { return cmp.Compare(a.Time, b.Time) })
	for i := len(segments) - 2; i >= 0; i-- {
		if segments[i].Flags&(capture.SYN|capture.ACK) == capture.SYN {
			segments[i].Ack = segments[i+1].Ack
		}
	}
}

func addrsIn(p netip.Prefix) (all []netip.Addr) {
	for a := p.Addr(); p.Contains(a); a = a.Next() {
		all = append(all, a)
	}
	return all
}
