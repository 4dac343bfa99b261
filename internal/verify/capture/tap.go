package capture

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gopacket/gopacket/afpacket"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	snapLen     = 192
	ringBlocks  = 64      // of a megabyte each
	maxSegments = 1 << 25 // for one tap: a gigabyte
	// A block reaches us when it is full or this old. A poll that outlasts
	// several of these has therefore found the ring empty.
	blockAge = 50 * time.Millisecond
	pollFor  = 5 * blockAge
)

// A Tap records what one gateway sends from the VIPs. It sees the link after
// the gate, so a fenced segment never shows.
type Tap struct {
	gateway string
	vips    []netip.Addr
	ring    *afpacket.TPacket
	closing atomic.Bool
	done    chan error
	close   func() (dropped int, err error)

	flows    map[Flow][]Segment
	read     int // packets, of any kind
	segments int
	overflow int
}

// Open starts a tap on a link of the calling thread's network namespace.
func Open(gateway, link string, vips ...netip.Addr) (*Tap, error) {
	// The kernel never attaches a tap whose link comes up while its ring is being made.
	if l, err := net.InterfaceByName(link); err == nil && l.Flags&net.FlagUp == 0 {
		return nil, fmt.Errorf("capture on %s of %s: the link is down", link, gateway)
	} else if err != nil {
		return nil, fmt.Errorf("capture on %s of %s: %w", link, gateway, err)
	}
	ring, err := afpacket.NewTPacket(afpacket.OptInterface(link), afpacket.TPacketVersion3,
		afpacket.OptBlockSize(1<<20), afpacket.OptNumBlocks(ringBlocks),
		afpacket.OptBlockTimeout(blockAge), afpacket.OptPollTimeout(pollFor))
	if err != nil {
		return nil, fmt.Errorf("capture on %s of %s: %w", link, gateway, err)
	}
	t := &Tap{gateway: gateway, vips: vips, ring: ring, done: make(chan error, 1), flows: map[Flow][]Segment{}}
	if err := t.keepOutgoing(snapLen); err != nil {
		ring.Close()
		return nil, err
	}
	t.close = sync.OnceValues(t.finish)
	go func() { t.done <- t.record() }()
	return t, nil
}

// keepOutgoing has the kernel give us that much of each packet that is sent.
func (t *Tap) keepOutgoing(length uint32) error {
	filter, err := bpf.Assemble([]bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtType},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.PACKET_OUTGOING, SkipFalse: 1},
		bpf.RetConstant{Val: length},
		bpf.RetConstant{Val: 0},
	})
	if err != nil {
		return err
	}
	return t.ring.SetBPF(filter)
}

func (t *Tap) record() error {
	for {
		closing := t.closing.Load()
		frame, info, err := t.ring.ZeroCopyReadPacketData()
		switch {
		case err == nil:
			t.keep(frame, info.Length, info.Timestamp)
		case !errors.Is(err, afpacket.ErrTimeout) && !errors.Is(err, afpacket.ErrPoll):
			return err
		case closing:
			return nil
		case errors.Is(err, afpacket.ErrPoll): // the link is down, as after a power cut
			time.Sleep(pollFor)
		}
	}
}

func (t *Tap) keep(frame []byte, wireLen int, when time.Time) {
	t.read++
	flow, s, ok := parse(frame, wireLen)
	switch {
	case !ok || !slices.Contains(t.vips, flow.Server.Addr()):
	case t.segments == maxSegments:
		t.overflow++
	default:
		s.Time = time.Duration(when.UnixNano())
		t.flows[flow] = append(t.flows[flow], s)
		t.segments++
	}
}

// Stop ends the recording early, and lets go of the link. Close still reports on it.
func (t *Tap) Stop() { _, _ = t.close() }

// finish reads the ring to its end, and returns how many packets were missed.
func (t *Tap) finish() (dropped int, err error) {
	defer t.ring.Close()
	err = t.keepOutgoing(0)
	t.closing.Store(true)
	err = errors.Join(err, <-t.done)
	_, stats, statsErr := t.ring.SocketStats()
	return max(int(stats.Drops()), int(stats.Packets())-t.read) + t.overflow, errors.Join(err, statsErr)
}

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
