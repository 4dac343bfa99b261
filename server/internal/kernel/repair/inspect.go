package repair

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

var (
	// ErrUnmovable marks a socket that can never move. The error says why.
	ErrUnmovable = errors.New("socket cannot move")
	// ErrClosed marks a socket with no connection: it was reset, both ends
	// have closed, or it never had one.
	ErrClosed = errors.New("socket is not connected")
)

// An Identity says which connection a socket serves.
type Identity struct {
	Cookie        uint64         // SO_COOKIE
	Local, Remote netip.AddrPort // never IPv4-mapped
	Queued        int            // bytes in both queues
}

// Inspect identifies a socket and checks that it can move, without disturbing it.
func Inspect(fd int) (Identity, error) {
	s := &socket{fd: fd}
	s.refuseProtocol()
	var id Identity
	s.read(soCookie, bytesOf(&id.Cookie))
	id.Local, id.Remote = s.ends()
	mem := s.memory()
	if mem.received+mem.unacknowledged > 0 {
		id.Queued = int(s.ioctl(unix.SIOCINQ)) + int(s.ioctl(unix.SIOCOUTQ))
	}
	// Keys are charged to the socket's option memory, which is nearly always
	// empty. That spares most sockets a dearer question.
	if mem.options > 0 {
		s.refuseSigned(id)
	}
	if s.err != nil {
		return Identity{}, s.err
	}
	return id, nil
}

func (s *socket) refuse(what string) {
	if s.err == nil {
		s.err = fmt.Errorf("%w: %s", ErrUnmovable, what)
	}
}

func (s *socket) refuseProtocol() {
	switch s.get(soProtocol) {
	case unix.IPPROTO_TCP:
		s.refuseUpperLayer(s.getString(tcpULP))
	case unix.IPPROTO_MPTCP:
		s.refuse("it uses MPTCP")
	default:
		s.refuse("it is not TCP")
	}
}

func (s *socket) refuseUpperLayer(name string) {
	switch name {
	case "":
	case "tls":
		s.refuse("it uses kTLS")
	default:
		s.refuse("it uses the upper-layer protocol " + name)
	}
}

// tcpAOInfo is TCP_AO_INFO, which can be read only if the socket has such keys.
var tcpAOInfo = sockopt{unix.SOL_TCP, 40, "TCP_AO_INFO"}

func (s *socket) refuseSigned(id Identity) {
	trial := socket{fd: s.fd}
	if trial.read(tcpAOInfo, make([]byte, 48)); trial.err == nil {
		s.refuse("it uses TCP-AO")
	}
	diag, err := sockdiag.Open()
	if s.check("looking for MD5 keys", err); err != nil {
		return
	}
	defer diag.Close()
	diag.SetDevice(s.get(soBoundDevice))
	signed, err := diag.SignedWithMD5(id.Local, id.Remote)
	if s.check("looking for MD5 keys", err); signed {
		s.refuse("it uses TCP MD5 signatures")
	}
}
