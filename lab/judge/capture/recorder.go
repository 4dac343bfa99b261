package capture

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gopacket/gopacket/afpacket"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	snapLen    = 192
	ringBlocks = 64      // of a megabyte each
	maxKept    = 1 << 25 // packets, for one recorder: a gigabyte
	// A block reaches us when it is full or this old. A poll that outlasts
	// several of these has therefore found the ring empty.
	blockAge = 50 * time.Millisecond
	pollFor  = 5 * blockAge
)

// The directions, as tests of a packet's type against PACKET_OUTGOING.
const outgoing, incoming = bpf.JumpEqual, bpf.JumpNotEqual

// A frameSink is shown the start of each frame, and reports whether it kept anything.
type frameSink func(frame []byte, wireLen int, when time.Duration) bool

// A recorder reads the packets that go one way, and counts those that it misses.
type recorder struct {
	ring      *afpacket.TPacket
	direction bpf.JumpTest
	since     time.Time // before this, the ring had no filter, and took both directions
	closing   atomic.Bool
	done      chan error
	close     func() (dropped int, err error)

	read, kept, overflow int
}

// record starts on a link of the calling thread's network namespace or, if link is empty, on all.
func record(link string, direction bpf.JumpTest, keep frameSink) (*recorder, error) {
	ring, err := afpacket.NewTPacket(afpacket.OptInterface(link), afpacket.TPacketVersion3,
		afpacket.OptBlockSize(1<<20), afpacket.OptNumBlocks(ringBlocks),
		afpacket.OptBlockTimeout(blockAge), afpacket.OptPollTimeout(pollFor))
	if err != nil {
		return nil, err
	}
	r := &recorder{ring: ring, direction: direction, done: make(chan error, 1)}
	if err := r.snap(snapLen); err != nil {
		ring.Close()
		return nil, err
	}
	r.since, r.close = time.Now(), sync.OnceValues(r.finish)
	go func() { r.done <- r.run(keep) }()
	return r, nil
}

// snap has the kernel give us that much of each packet.
func (r *recorder) snap(length uint32) error {
	filter, err := bpf.Assemble([]bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtType},
		bpf.JumpIf{Cond: r.direction, Val: unix.PACKET_OUTGOING, SkipFalse: 1},
		bpf.RetConstant{Val: length},
		bpf.RetConstant{Val: 0},
	})
	if err != nil {
		return err
	}
	return r.ring.SetBPF(filter)
}

func (r *recorder) run(keep frameSink) error {
	for {
		closing := r.closing.Load()
		frame, info, err := r.ring.ZeroCopyReadPacketData()
		switch {
		case err == nil:
			if r.read++; r.kept == maxKept {
				r.overflow++
			} else if !info.Timestamp.Before(r.since) && keep(frame, info.Length, time.Duration(info.Timestamp.UnixNano())) {
				r.kept++
			}
		case !errors.Is(err, afpacket.ErrTimeout) && !errors.Is(err, afpacket.ErrPoll):
			return err
		case closing:
			return nil
		case errors.Is(err, afpacket.ErrPoll): // the link is down, as after a power cut
			time.Sleep(pollFor)
		}
	}
}

// finish reads the ring to its end, and returns how many packets were missed.
func (r *recorder) finish() (dropped int, err error) {
	defer r.ring.Close()
	err = r.snap(0)
	r.closing.Store(true)
	err = errors.Join(err, <-r.done)
	_, stats, statsErr := r.ring.SocketStats()
	return max(int(stats.Drops()), int(stats.Packets())-r.read) + r.overflow, errors.Join(err, statsErr)
}
