// Package host has the interfaces through which an agent does all its I/O on a machine.
// Package linux implements them, and package agenttest has their twins in memory.
package host

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/peek"
	"github.com/tidewater/relay/server/internal/kernel/repair"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// A Machine is where an agent runs: Linux, or a twin in memory.
type Machine interface {
	// ReadMemo reads what the last agent gave to [Pins.WriteMemo]. After a boot it leaves v alone.
	ReadMemo(v any) error
	// Open attaches the gate, and begins to listen.
	Open(steering.Layout) (*Host, error)
}

// A Host is an open Machine. Each part of the agent gets only what it needs of it.
type Host struct {
	Boot        string // changes only when the machine boots
	RoutesFile  string // where to keep a copy of the gate's routes, in memory
	Gate        Gate
	Table       SocketTable
	Repair      Repair
	Quiet       Quiet // nil if the kernel does not allow it
	Descriptors Descriptors
	Workers     Workers
	Egress      Egress
	Fleet       net.Listener // for peers and operators
	Dial        wire.Dialer
	// Unprivileged is the first port that any user may bind.
	Unprivileged uint16
	// Addrs lists the host's own addresses. It may take seconds.
	Addrs func() ([]netlink.Addr, error)
	// Ping pings nodes for about a second, and returns those whose datapaths answered. It fails if ctx ends first.
	Ping func(ctx context.Context, nodes []netip.Addr) ([]netip.Addr, error)
	// Keep mends the host's own settings, until ctx ends.
	Keep  func(ctx context.Context)
	Close func()
}

// A Gate is a [datapath.Gate], where its methods are described.
type Gate interface {
	Routes
	Lease
	Pins
	Ports
	Windows
	SocketNotes
	Maintain(context.Context, *slog.Logger) error
	CheckFence() error
	Members() ([]netip.Addr, error)
	SetMember(addr netip.Addr, member bool) error
	AddFront(addr netip.Addr, drained bool) error
	Waiters() ([]failover.Waiter, error)
	Reset(failover.Resets) error
	Signs() (map[netip.Addr]failover.Sign, error)
	HighestEpoch() steering.Epoch
	Counters() (map[string]uint64, error)
	Sent() (uint64, error)
	DelayRefusals(time.Duration) error
	Traffic() (map[steering.Bucket]steering.Usage, error)
}

// SocketNotes is the part of the gate that follows the sockets which no worker can be relied on to report.
type SocketNotes interface {
	WatchPort(port uint16) error
	NoteUnclosed(fd int, cookie uint64, port uint16) error
	Unclosed() (ports map[uint64]uint16, err error)
	NoteClosed(cookie uint64) error
	// GiveUpUnclosed ends the notes that may have outlived their sockets, and counts them.
	GiveUpUnclosed() int
}

// Routes is the part of the gate that says where packets go. Only the loop uses it.
type Routes interface {
	Bucket(steering.Bucket) steering.Route
	SetBucket(steering.Bucket, steering.Route)
	Flows() (map[steering.Flow]steering.Route, error)
	SetFlow(steering.Flow, steering.Route) error
	DeleteFlow(steering.Flow) error
	Reserve(f steering.Flow, until time.Duration) error
	ReserveNone() error
	FenceSynAcks([]steering.Flow) error
	CopyTo(b steering.Bucket, epoch steering.Epoch, holders []netip.Addr) error
	AwaitLatecomers(b steering.Bucket, epoch steering.Epoch, until time.Duration, taken []steering.Flow) error
	StopAwaiting(steering.Bucket) error
	Awaited() (map[steering.Bucket]time.Duration, error)
	AskLastAck(f steering.Flow, poke func(local, remote netip.AddrPort)) steering.LastAck
	Lingers(steering.Flow) time.Duration
	Lingering() ([]steering.Flow, error)
	QueueCleared() time.Duration
	Ended() ([]steering.Ended, error)
	KeepEnded(all []steering.Ended, overflow time.Duration) error
	ForgetEnded([]steering.EndedKey) error
	Hearing(steering.Flow) uint32
	PlanKeepalive(steering.Flow) bool
	Opening(steering.Flow) (o steering.Opening, known bool)
	KeepOpening(steering.Opening) error
	ForgetOpening(k steering.OpeningKey, now time.Duration) error
	RoomForOpenings(now time.Duration) int
	KeptOpenings() ([]steering.Opening, error)
	Acknowledged() []steering.OpeningKey
	ResetOpenings() []steering.OpeningKey
	LacksSACK(steering.Flow) bool
	NoteSACK(steering.Flow) // from any goroutine
	Nominate([]steering.Flow) error
	Record(steering.Slot) steering.Record
	SetRecord(steering.Slot, steering.Record)
	SetPhase(steering.Slot, steering.Phase)
	Handshakes(visit func(f steering.Flow, cookie bool, at time.Duration)) (lost bool)
}

// Lease is the part of the gate that says whether this gateway may send at all.
type Lease interface {
	Incarnation() uint64
	Leased() bool
	LeaseLeft() time.Duration
	AllowResets(until time.Duration)
	ExtendIfReached(until time.Duration)
	MayReset() bool
	Retire()
	Retired() bool
	Clear() error
	Reincarnate() error
	Resume(incarnation uint64) error
}

// Ports is the part of the gate that says where connections may begin. Only the loop uses it.
type Ports interface {
	Ports() (owners map[uint16]uint32, err error)
	OpenPort(port uint16, owner uint32) error
	ClosePort(port uint16) error
}

// Windows is the part of the gate that knows what a socket cannot say or be told: what tells
// a window probe from a keepalive, its last timestamp, its clones, its urgent byte and its SYN cookie. Any goroutine may use it.
type Windows interface {
	NoteShutWindow(fd int, seq uint32) error
	LastDeparture(steering.Flow) time.Time
	CloneQueued(steering.Flow) bool
	UrgentByte(fd int, received uint64) (seq uint32, found bool)
	SpendCookie(steering.Flow) error
}

// Pins keeps a note for the next agent, until the machine boots.
type Pins interface {
	WriteMemo(v any) error
	SetKeys(steering.Keys) error
}

// A SocketTable is the kernel's list of sockets, as package sockdiag reads it. Only the loop uses it.
type SocketTable interface {
	List() ([]sockdiag.Socket, error)
	Connections() ([]sockdiag.Socket, error)
	// Unanswered is for any goroutine.
	Unanswered() ([]sockdiag.Socket, error)
	AwaitingAccept() ([]sockdiag.AcceptQueue, error)
	ListenerAddrs() ([]netip.AddrPort, error)
	Lookup(local, remote netip.AddrPort) (sockdiag.State, error)
	Observe(local, remote netip.AddrPort) (_ sockdiag.State, undelivered uint32, _ error)
	Pick(local, remote netip.AddrPort) (sockdiag.Victim, error)
	// PickUnfenced is Pick for a socket whose client is to be sent a reset.
	PickUnfenced(local, remote netip.AddrPort) (sockdiag.Victim, error)
	SentCookies() (bool, error)
	Abstracts() ([]sockdiag.Abstract, error)
	// Runs reports whether a process may still hold sockets. It errs towards yes.
	Runs(pid int) bool
	// ChooseByBucket has all of a bucket's new connections go to one of the listeners that share fd's address.
	ChooseByBucket(fd int, port uint16) error
}

// Repair freezes and restores sockets, as package repair does.
type Repair interface {
	Inspect(fd int) (repair.Identity, error)
	ListUnmovable(visit func(s sockdiag.Socket, why error)) error
	Suspend(fd int) error
	Unsuspend(fd int)
	Endangered(fd int) bool
	Queued(fd int) bool
	ForgedQueued() bool
	ReadInherited(listener int) *repair.Inherited
	Dump(fd int, o repair.DumpOptions) (*repair.Snapshot, error)
	Ends(fd int) (local, remote netip.AddrPort, err error)
	Frozen(fd int) bool
	Thaw(fd int) error
	Restore(s *repair.Snapshot, age time.Duration) (fd int, err error)
	Born() uint64
	Activate(fd int, s *repair.Snapshot) error
	ActivateResting(fd int, s *repair.Snapshot) error
	Discard(fd int) error
	Prompt(o steering.Opening, now time.Duration)
	Poke(local, remote netip.AddrPort)
	RepeatSYN(local, remote netip.AddrPort, seq uint32) error
}

// Quiet reads sockets where they are, as packages peek and repair do. Any goroutine may use it, and no call waits for a socket.
type Quiet interface {
	Read(sockets []peek.Socket, mark uint64) error
	DumpQuiet(*repair.Snapshot, *peek.Socket, repair.QuietOptions)
	ThawQuiet(*peek.Socket)
}

// Descriptors are the plain system calls on a socket.
type Descriptors interface {
	Cookie(fd int) (uint64, error)
	// CheckNamespace fails unless the socket is of the agent's network namespace.
	// Anybody can make another, and in it a socket with any address.
	CheckNamespace(fd int) error
	// ForbidBind must come before a worker's socket is in repair mode, where it could be bound to anybody's port. It never waits.
	ForbidBind(fd int) error
	// ProveNoBind is ForbidBind, but fails unless that has taken effect. It may wait for the socket's lock.
	ProveNoBind(fd int) error
	// ListenerAddr fails unless the socket listens for TCP. One at "::" may take IPv4 too.
	ListenerAddr(fd int) (addr netip.AddrPort, dualStack bool, err error)
	// NoteListener tells the gate whose a listening socket is.
	NoteListener(fd int)
	// DeclineFastOpen keeps a listener from taking the bytes in a SYN. Two gateways may each be given that SYN.
	DeclineFastOpen(fd int)
	// Owner is the user who made or accepted the socket, or was given it by Chown.
	Owner(fd int) (uid uint32)
	// GivenUp reports whether an agent has discarded the socket, destroyed it while it was frozen, or committed it
	// in that handoff. One that the handoff read in place counts as frozen. Its connection may then live elsewhere. It leaves the socket's error alone, and never waits.
	GivenUp(fd int, id handoff.ID) bool
	// These notes are for GivenUp, in this agent or a later one, and name sockets by their cookies. NoteGivenUp also fences the socket for good.
	NoteGivenUp(cookie uint64) error
	NoteCommitted(handoff.ID) error
	NoteLeftBehind(id handoff.ID, cookie uint64) error
	// Chown never waits.
	Chown(fd int, uid uint32)
	Close(fds ...int)
}

// Workers is where workers find the agent.
type Workers interface {
	// Accept returns the next link, and the process and user at its other end.
	Accept() (link Link, pid int, uid uint32, err error)
	Close() error
}

// A Link is a [workerlink.Link].
type Link interface {
	Receive() (m *workerlink.Message, fd int, err error)
	Next(*workerlink.Batch) (m *workerlink.Message, fd int, err error)
	Buffered() bool
	Share(*workerlink.Allowance)
	SetReadDeadline(time.Time) error
	Send(m *workerlink.Message, fd int) error
	SendBatch(*workerlink.Batch) error
	Cork()
	Uncork()
	Close() error
}

// Egress sends from the fleet's egress addresses. Any goroutine may use it.
type Egress interface {
	// Connect returns an established socket, or [repair.ErrTaken].
	// Each of prepare may set options before the SYN leaves.
	Connect(ctx context.Context, f steering.Flow, prepare ...func(fd int)) (fd int, err error)
	// Search has the backend send something, if it has this leg and this gateway does not.
	Search(steering.Flow) error
	// Blocks reports whether this host's firewall would stop the SYN of Connect. Nothing leaves the host.
	Blocks(steering.Flow) bool
}
