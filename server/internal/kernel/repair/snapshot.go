package repair

import (
	"fmt"
	"net/netip"
	"time"
)

// A Snapshot is what the kernel knows about one TCP connection.
type Snapshot struct {
	Local, Remote netip.AddrPort // never IPv4-mapped
	State         State
	Negotiated    Negotiated
	Send          Sender
	Receive       Receiver
	Path          Path
	// Clock is the timestamp clock. It counts microseconds if odd, milliseconds if even.
	Clock uint32
	// Options are the socket options that differ from a new socket's. Snapshots may share them.
	Options []Option
	// Ended says that the connection has. Only the addresses and the two sequence numbers are then given.
	Ended    bool
	TimeWait bool // and it has left a TIME_WAIT
}

// Negotiated is what the handshake settled.
type Negotiated struct {
	Mss                     uint32 // the peer's limit
	SendScale, ReceiveScale uint32
	Sack, Timestamps        bool
}

// A Sender is the half of a connection that sends.
type Sender struct {
	Seq               uint32 // of Data's first byte, or of our FIN if there is only that
	Data              []byte // written and not acknowledged
	Flight            uint32 // how much of Data has been sent
	FinSent           bool
	Overdue           bool // some of the flight seems lost
	Window, MaxWindow uint32
	WindowSeq         uint32 // of the segment that announced Window
	Buffer            uint32
}

// A Receiver is the half that receives.
type Receiver struct {
	Seq         uint32 // just past Data: of the next byte, or of the peer's FIN
	Data        []byte // acknowledged and not read
	Urgent      *Urgent
	AckOwed     bool // the peer may not have heard about all of Data
	Window      uint32
	WindowStart uint32 // the acknowledgement that went with Window
	WindowClamp uint32
	Buffer      uint32
}

// Urgent is an out-of-band byte that has not been read.
type Urgent struct {
	Offset uint32 // how much of the receiver's data precedes it
	Value  uint32
}

// A Path is what the sender has learnt about the network. Zero means nothing.
type Path struct {
	RttMicros, MinRttMicros uint32
	CongestionWindow        uint32 // in segments
	CongestionControl       string
	Mtu                     uint32
	PastSlowStart           bool
	Bandwidth               uint64 // BBR's estimate for a bulk flow, in bytes a second
}

// An Option is a socket option, with its Value as getsockopt gave it.
type Option struct {
	Level, Name uint8
	Value       []byte
}

// State is a socket's, numbered as in Linux.
type State uint8

// The states that can move.
const (
	Established State = 1
	FinWait1    State = 4
	FinWait2    State = 5
	CloseWait   State = 8
	LastAck     State = 9
	Closing     State = 11
)

var stateNames = [...]string{
	Established: "ESTABLISHED", FinWait1: "FIN_WAIT1", FinWait2: "FIN_WAIT2", CloseWait: "CLOSE_WAIT", LastAck: "LAST_ACK", Closing: "CLOSING",
}

func (s State) movable() bool { return int(s) < len(stateNames) && stateNames[s] != "" }

func (s State) String() string {
	if s.movable() {
		return stateNames[s]
	}
	return fmt.Sprint(uint8(s))
}

// Ends returns the connection's addresses.
func (s *Snapshot) Ends() (local, remote netip.AddrPort) { return s.Local, s.Remote }

// Queued is how many bytes its two queues hold.
func (s *Snapshot) Queued() int { return len(s.Send.Data) + len(s.Receive.Data) }

// writeClosed reports whether our FIN is queued, sent or acknowledged.
func (s State) writeClosed() bool {
	return s == FinWait1 || s == FinWait2 || s == LastAck || s == Closing
}

// peerClosed reports whether the peer's FIN has arrived.
func (s State) peerClosed() bool {
	return s == CloseWait || s == LastAck || s == Closing
}

// receiveNext is the next sequence number expected. A FIN takes one.
func (s *Snapshot) receiveNext() uint32 { return s.Receive.Seq + count(s.State.peerClosed()) }

func count(b bool) uint32 {
	if b {
		return 1
	}
	return 0
}

func micros(n uint32) time.Duration { return time.Duration(n) * time.Microsecond }
func millis(n uint32) time.Duration { return time.Duration(n) * time.Millisecond }
