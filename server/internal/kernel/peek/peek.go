// Package peek reads TCP sockets where they are, by their addresses. One system call reads a whole
// handoff's, and needs no descriptor, lock or repair mode. Package repair makes snapshots of what it finds.
//
// It needs the kernel's BTF and CAP_PERFMON. Without them every socket is lent and repaired.
package peek

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

//go:generate go tool bpf2go -cc clang-14 -strip llvm-strip-14 -target bpfel -no-global-types peek bpf/peek.c -- -mcpu=v3 -Wall -Werror -idirafter /usr/include/x86_64-linux-gnu -idirafter /usr/include/aarch64-linux-gnu

// A Socket is one to be read.
type Socket struct {
	Local, Remote netip.AddrPort // never IPv4-mapped
	Cookie        uint64         // SO_COOKIE: no other socket with these addresses will do
	Facts
}

// A Condition says whether a socket could move as its Facts alone.
type Condition uint32

const (
	// Absent is a socket that has ended, or that is bound to a device. It has no other Facts.
	Absent Condition = iota
	// Busy is one that only repair mode can read whole.
	Busy
	// Quiet is one that is established and plain, with both queues empty, the peer's window open, and no segment waiting to leave the host.
	Quiet
)

// Facts are struct facts of bpf/peek.c.
type Facts struct {
	Now, Stamp        time.Duration // when it was read, and the latest time that a segment can have been stamped with, on the kernel's clock
	CongestionControl [16]byte

	Condition   Condition
	State, User uint32

	SendNext, SendWindow, MaxWindow, WindowSeq, SendBuffer              uint32
	ReceiveNext, ReceiveWindow, WindowStart, WindowClamp, ReceiveBuffer uint32
	PeerMSS, MSS, MTU, SendScale, ReceiveScale, ClockOffset             uint32
	RTTMicros, MinRTTMicros, Cwnd, Threshold, CAState, Retransmissions  uint32
	RTO, SinceSent, SinceReceived, KeepIdle, KeepInterval, LingerTime   Jiffies

	SACK, Timestamps, Microseconds, NoDelay, OOBInline, Lingers, KeepAlive bool
}

// Jiffies count the kernel's ticks.
type Jiffies uint32

// jiffy is a tick's length, which the coarse clock goes by.
var jiffy = sync.OnceValue(func() time.Duration {
	var step unix.Timespec
	_ = unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &step) // every kernel has it
	return time.Duration(step.Nano())
})

// Duration converts them.
func (j Jiffies) Duration() time.Duration { return time.Duration(j) * jiffy() }

const room = 64 // ROOM

// question is struct question.
type question struct {
	tuple  [36]byte
	size   uint32
	cookie uint64
}

// batch is struct batch.
type batch struct {
	mark, count uint64
	questions   [room]question
	facts       [room]Facts
}

// A Reader reads the sockets of the calling thread's network namespace. It is safe for concurrent use.
type Reader struct {
	marks   *ebpf.Map
	problem error // why there is no program

	free chan uint32 // batches

	mu      sync.RWMutex
	program *ebpf.Program
	memory  []byte
}

// Open keeps the marks in pinDir, unless that is empty. It succeeds even if this host cannot read sockets: see [Reader.Problem].
func Open(pinDir string) (*Reader, error) {
	spec, err := loadPeek()
	if err != nil {
		return nil, err
	}
	if pinDir != "" {
		spec.Maps["peeked"].Pinning = ebpf.PinByName
	}
	r := &Reader{}
	if r.marks, err = ebpf.NewMapWithOptions(spec.Maps["peeked"], ebpf.MapOptions{PinPath: pinDir}); err != nil {
		return nil, fmt.Errorf("open the marks of sockets that were read in place: %w", err)
	}
	spec.Maps["peeked"].Pinning = ebpf.PinNone
	if err := r.load(spec); err != nil {
		r.problem = fmt.Errorf("reading sockets in place needs CONFIG_DEBUG_INFO_BTF and CAP_PERFMON: %w", err)
	}
	return r, nil
}

func (r *Reader) load(spec *ebpf.CollectionSpec) error {
	if size := spec.Maps["batch"].ValueSize; uintptr(size) != unsafe.Sizeof(batch{}) {
		return fmt.Errorf("the program's batch has %d bytes, and not %d", size, unsafe.Sizeof(batch{}))
	}
	loaded, err := ebpf.NewCollectionWithOptions(spec, ebpf.CollectionOptions{MapReplacements: map[string]*ebpf.Map{"peeked": r.marks}})
	if err != nil {
		return err
	}
	defer loaded.Close()
	r.free = make(chan uint32, spec.Maps["batch"].MaxEntries)
	for which := range uint32(cap(r.free)) {
		r.free <- which
	}
	if r.memory, err = unix.Mmap(loaded.Maps["batch"].FD(), 0, cap(r.free)*int(unsafe.Sizeof(batch{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return err
	}
	r.program = loaded.DetachProgram("peek")
	return r.Read(make([]Socket, 1), 0)
}

// Problem says why Read always fails here, or is nil.
func (r *Reader) Problem() error { return r.problem }

// Close waits for the Reads that are under way.
func (r *Reader) Close() (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.memory != nil {
		err = unix.Munmap(r.memory)
	}
	r.memory = nil
	return errors.Join(err, r.program.Close(), r.marks.Close())
}

var errClosed = errors.New("the reader of sockets is closed")

// skb is the start of struct __sk_buff.
type skb struct{ Len, Type, Mark uint32 }

// anyPacket is what the program is run on. It does not look.
var anyPacket [64]byte

// Read fills in the sockets' Facts. Unless mark is zero, each that is found is given that mark, or else is Busy.
func (r *Reader) Read(sockets []Socket, mark uint64) error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.problem != nil {
		return r.problem
	} else if r.memory == nil {
		return errClosed
	}
	which := <-r.free
	defer func() { r.free <- which }()
	b := (*batch)(unsafe.Pointer(&r.memory[uintptr(which)*unsafe.Sizeof(batch{})]))
	for some := range slices.Chunk(sockets, room) {
		b.mark, b.count = mark, uint64(len(some))
		for i := range some {
			b.questions[i].ask(&some[i])
		}
		if _, err := r.program.Run(&ebpf.RunOptions{Data: anyPacket[:], Context: &skb{Mark: which}}); err != nil {
			return err
		}
		for i := range some {
			if some[i].Facts = b.facts[i]; some[i].Condition == Absent {
				some[i].Facts = Facts{}
			}
		}
	}
	return nil
}

// ask writes the addresses as an arriving segment has them.
func (q *question) ask(s *Socket) {
	tuple := q.tuple[:0]
	for _, end := range [...]netip.AddrPort{s.Remote, s.Local} {
		ip := end.Addr().As16()
		tuple = append(tuple, ip[len(ip)-end.Addr().BitLen()/8:]...)
	}
	tuple = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(tuple, s.Remote.Port()), s.Local.Port())
	q.size, q.cookie = uint32(len(tuple)), s.Cookie
}

// Marked reports whether a socket's last mark is this one, whichever process gave it. It never waits for the socket's lock.
func (r *Reader) Marked(fd int, mark uint64) bool {
	var last uint64
	return r.marks.Lookup(int32(fd), &last) == nil && last == mark
}
