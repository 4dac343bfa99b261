package loopback

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// device is loopback's index, in every namespace. A socket that is bound to it is found only by naming it.
const device = 1

var diagProtocol = unix.NETLINK_SOCK_DIAG // a test takes it away

// stranger is true of a person, or nobody. The units run the log and the proxies as different dynamic users.
func stranger(uid uint32) bool {
	system, dynamic := uid < 1000, 61184 <= uid && uid <= 65519
	return !system && !dynamic && int(uid) != os.Geteuid()
}

// CheckCaller refuses a caller on loopback that is a stranger.
func CheckCaller(own, caller net.Addr) error {
	uid, err := owner(caller, own, unix.BPF_TCP_ESTABLISHED)
	if err != nil {
		return fmt.Errorf("cannot tell its user, so give the log and its users a secret: %w", err)
	} else if stranger(uid) {
		return fmt.Errorf("user %d needs a secret, which the log must have too", uid)
	}
	return nil
}

// A stranger that has shut its own half can still read what it is told.
var listenerStates = []uint8{unix.BPF_TCP_ESTABLISHED, unix.BPF_TCP_FIN_WAIT1, unix.BPF_TCP_FIN_WAIT2}

// CheckListener refuses a stranger that has answered on loopback. A socket that cannot be found is one that root has forwarded the port to.
func CheckListener(conn net.Conn) error {
	if far, ok := conn.RemoteAddr().(*net.TCPAddr); !ok || !far.IP.IsLoopback() {
		return nil
	}
	if uid, err := owner(conn.RemoteAddr(), conn.LocalAddr(), listenerStates...); err == nil && stranger(uid) {
		return fmt.Errorf("what answers is run by user %d, and does not prove that it has the secret. Run a NATS of your own as this user or a service's", uid)
	}
	return nil
}

// KnowsUsers is false on a kernel without sock_diag, and in a sandbox that keeps it from us.
func KnowsUsers(listener net.Addr) bool {
	_, err := owner(listener, &net.TCPAddr{}, unix.BPF_TCP_LISTEN)
	return err == nil
}

// owner asks sock_diag for the user of one of this host's sockets, which must be in one of those states.
func owner(near, far net.Addr, states ...uint8) (uid uint32, err error) {
	local, remote := near.(*net.TCPAddr).AddrPort(), far.(*net.TCPAddr).AddrPort()
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, diagProtocol)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	request := struct {
		unix.NlMsghdr
		Family, Protocol      uint8
		_                     [6]byte
		LocalPort, RemotePort [2]byte
		Local, Remote         [16]byte
		Interface             uint32
		Cookie                uint64
	}{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, Interface: device, Cookie: 1<<64 - 1}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if local.Addr().Unmap().Is4() {
		request.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(request.LocalPort[:], local.Port())
	binary.BigEndian.PutUint16(request.RemotePort[:], remote.Port())
	copy(request.Local[:], local.Addr().Unmap().AsSlice())
	copy(request.Remote[:], remote.Addr().Unmap().AsSlice())
	message, _ := binary.Append(nil, binary.NativeEndian, request) // its size is fixed
	if _, err := unix.Write(fd, message); err != nil {
		return 0, err
	}
	var reply struct {
		unix.NlMsghdr
		_, State uint8
		_        [62]byte
		UID      uint32
	}
	message = make([]byte, 1024)
	if _, _, err := unix.Recvfrom(fd, message, unix.MSG_DONTWAIT); err != nil {
		return 0, err
	}
	// A socket that has been closed may be said to be root's, and with none the answer may be of a listener.
	if _, err := binary.Decode(message, binary.NativeEndian, &reply); err != nil || reply.Type != unix.SOCK_DIAG_BY_FAMILY || !slices.Contains(states, reply.State) {
		return 0, errors.New("the kernel has no such open connection")
	}
	return reply.UID, nil
}
