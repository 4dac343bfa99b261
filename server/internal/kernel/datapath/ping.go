package datapath

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/dchest/siphash"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A signal is the payload of struct signal in bpf/liveness/signal.h. That names its two words for each kind.
type signal struct {
	Kind                   uint32
	Incarnation, Time, Tag uint64
}

const (
	kindPing = 0x81 + iota
	kindPong
	kindWho
	kindHeartbeat
	kindEcho      = kindHeartbeat + 4
	kindClaim     = kindHeartbeat + 5
	kindWhoServes = kindClaim + 3
)

// What a heartbeat says, if its front vouches for the gate.
const (
	vouchedUnheard = 2
	vouchedHeard   = 3
	unsure         = 0x8000 // beside its clock
)

func (s signal) encode() []byte {
	b, _ := binary.Append(nil, binary.LittleEndian, s) // its size is fixed
	return b
}

func (s signal) signed(key [16]byte, from netip.Addr) signal {
	covered := append(from.AsSlice(), s.encode()[:20]...)
	s.Tag = siphash.Hash(binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:]), covered)
	return s
}

// signalSocket leaves checksums out, since a datapath rewrites what it sends.
func signalSocket() (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open a socket for signals: %w", err)
	}
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1); err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// sendSignal takes a signal that cannot be sent for one that was lost.
func sendSignal(fd int, s signal, to netip.Addr, behind ...byte) {
	_ = unix.Sendto(fd, append(s.encode(), behind...), 0, &unix.SockaddrInet4{Addr: to.As4(), Port: TunnelPort})
}

// A Pinger asks fronts and gates whether they are there. Their kernels answer,
// so neither a stopped daemon nor a busy one looks dead. It never blocks.
type Pinger struct {
	fd      int
	addr    netip.Addr
	hashKey [16]byte
	keys    func() steering.Keys
	booted  int64
	front   *Front // whose heartbeats it sends
}

// An Answer is a datapath's reply to a ping.
type Answer struct {
	steering.Peer
	Stranger bool // it is a gate that would drop what we tunnel to it
}

// pingBuffer has room for a few thousand pings or answers.
const pingBuffer = 4 << 20

// OpenPinger returns a pinger that sends from addr.
func OpenPinger(addr netip.Addr, layout steering.Layout) (*Pinger, error) {
	fd, err := signalSocket()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, pingBuffer),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, pingBuffer),
		unix.Bind(fd, &unix.SockaddrInet4{Addr: addr.As4()}),
	); err != nil {
		return nil, errors.Join(fmt.Errorf("ping from %v: %w", addr, err), unix.Close(fd))
	}
	return &Pinger{fd: fd, addr: addr, hashKey: layout.HashKey, keys: func() (none steering.Keys) { return none }, booted: readBooted()}, nil
}

// UseClockOf has heartbeats carry the same clock as f's packets, and say whether f is [Front.Sure].
func (p *Pinger) UseClockOf(f *Front) { p.booted, p.front = int64(f.settings.Booted), f }

// Ping asks the datapath at addr.
func (p *Pinger) Ping(addr netip.Addr) { sendSignal(p.fd, p.ping(), addr) }

func (p *Pinger) ping() signal { return signal{Kind: kindPing}.signed(p.key(), p.addr) }

// Heartbeat asks the gate at addr to answer this host's front: see [Front.Answers].
// If the front vouches for it, that also keeps its lease alive.
// digest is the gateway's, from [Front.Digests].
func (p *Pinger) Heartbeat(addr netip.Addr, vouches bool, digest uint64) {
	p.heartbeat(addr, vouches, vouchedHeard, digest)
}

// HeartbeatToSilent is a [Pinger.Heartbeat] that also tells the gate that its answers are not arriving.
func (p *Pinger) HeartbeatToSilent(addr netip.Addr, vouches bool, digest uint64) {
	p.heartbeat(addr, vouches, vouchedUnheard, digest)
}

func (p *Pinger) heartbeat(addr netip.Addr, vouches bool, word, digest uint64) {
	s := signal{Kind: kindHeartbeat, Incarnation: digest}
	if vouches {
		s.Time = word
	}
	trailer := ticks(p.booted + readClock(unix.CLOCK_BOOTTIME))
	if p.front != nil && !p.front.Sure() {
		trailer |= unsure
	}
	sendSignal(p.fd, s.signed(p.key(), p.addr), addr, binary.LittleEndian.AppendUint16(nil, trailer)...)
}

// TellDead has a gate give up its lease for good, if it is that incarnation.
func (p *Pinger) TellDead(dead steering.Peer) {
	sendSignal(p.fd, signal{Kind: kindEcho, Incarnation: dead.Incarnation}.signed(p.key(), p.addr), dead.Addr)
}

// Claim has the front at addr, whose key it takes, send b's packets to owner, unless it knows of a higher epoch. It needs no daemon there.
func (p *Pinger) Claim(addr netip.Addr, key [16]byte, b steering.Bucket, owner netip.Addr, e steering.Epoch) {
	sendSignal(p.fd, claimSignal(b, owner, e).signed(key, p.addr), addr)
}

// AskWhoServes has this host's front send a signal to vip by way of router. If that comes back, it counts it as questions_returned.
func (p *Pinger) AskWhoServes(vip, router netip.Addr) {
	sendSignal(p.fd, signal{Kind: kindWhoServes, Time: routerAndVIP(router, vip)}.signed(p.key(), p.addr), p.addr)
}

func claimSignal(b steering.Bucket, owner netip.Addr, e steering.Epoch) signal {
	return signal{Kind: kindClaim, Incarnation: packRoute(steering.Route{Kind: steering.Forward, Epoch: e, Peer: owner}), Time: uint64(b)}
}

// PingPadded asks with an IP packet of the given size. The answer is as big, and
// no datapath answers a fragment, so it comes only if the path carries that size.
func (p *Pinger) PingPadded(addr netip.Addr, size int) {
	const headers = 20 + 8
	payload := p.ping().encode()
	payload = append(payload, make([]byte, max(size-headers-len(payload), 0))...)
	_ = unix.Sendto(p.fd, payload, 0, &unix.SockaddrInet4{Addr: addr.As4(), Port: TunnelPort})
}

// IgnorePathMTU keeps the kernel from learning any path's MTU from these pings,
// and from heeding one that it has learnt, which a tunnelled packet would not.
func (p *Pinger) IgnorePathMTU() error {
	return unix.SetsockoptInt(p.fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_INTERFACE)
}

// Answers returns those that have come since the last call.
func (p *Pinger) Answers() (answers []Answer) {
	p.receive(func(from netip.Addr, s signal) {
		if s.Kind == kindPong || s.Kind == kindWho {
			answers = append(answers, Answer{steering.Peer{Addr: from, Incarnation: s.Incarnation}, s.Kind == kindWho})
		}
	})
	return answers
}

// receive takes each authentic signal that is waiting.
func (p *Pinger) receive(take func(from netip.Addr, s signal)) {
	const most = 1 << 14 // a flood must not keep us here
	var buf [64]byte
	for range most {
		n, from, err := unix.Recvfrom(p.fd, buf[:], 0)
		if err != nil {
			break
		}
		var s signal
		addr := netip.AddrFrom4(from.(*unix.SockaddrInet4).Addr)
		_, err = binary.Decode(buf[:n], binary.LittleEndian, &s)
		if err == nil && p.isAuthentic(s, addr) {
			take(addr, s)
		}
	}
}

// Close releases the pinger's socket.
func (p *Pinger) Close() error { return unix.Close(p.fd) }
