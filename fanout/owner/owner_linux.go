// Package owner asks the kernel who has the other end of a connection on this host. Any user may call a port, or listen at it while its server is stopped.
package owner

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// loopback is that link's index, in every namespace. A socket that is bound to it is found only by naming it.
const loopback = 1

var diagProtocol = unix.NETLINK_SOCK_DIAG // a test takes it away

// Check fails unless the other end of conn is on this host, and belongs to this user, root or a service.
// A socket has its user only once it has been accepted, so a client calls it after the server's first bytes.
func Check(conn net.Conn) error {
	uid, err := of(conn.RemoteAddr(), conn.LocalAddr())
	if err != nil {
		return fmt.Errorf("the kernel does not say who runs it: %w", err)
	}
	if system, dynamic := uid < 1000, 61184 <= uid && uid <= 65519; !system && !dynamic && int(uid) != os.Geteuid() {
		return fmt.Errorf("another user (%d) runs it", uid)
	}
	return nil
}

// of asks sock_diag for one socket. netlink.SocketGet would go through all of a gateway's, and matches only their ports.
func of(near, far net.Addr) (uid uint32, err error) {
	local, _ := near.(*net.TCPAddr)
	remote, _ := far.(*net.TCPAddr)
	if local == nil || remote == nil {
		return 0, errors.New("it is not TCP")
	}
	query := struct {
		Family, Protocol      uint8
		_                     [6]byte
		LocalPort, RemotePort [2]byte
		Local, Remote         [16]byte
		Interface             uint32
		Cookie                uint64
	}{Family: uint8(nl.GetIPFamily(local.IP)), Protocol: unix.IPPROTO_TCP, Interface: loopback, Cookie: 1<<64 - 1}
	binary.BigEndian.PutUint16(query.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(query.RemotePort[:], uint16(remote.Port))
	copy(query.Local[:], local.AddrPort().Addr().Unmap().AsSlice())
	copy(query.Remote[:], remote.AddrPort().Addr().Unmap().AsSlice())
	data, _ := binary.Append(nil, binary.NativeEndian, query) // its size is fixed
	request := nl.NewNetlinkRequest(unix.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(data)
	replies, err := request.Execute(diagProtocol, unix.SOCK_DIAG_BY_FAMILY)
	if err != nil {
		return 0, err
	}
	var reply struct {
		_, State   uint8
		_          [62]byte
		UID, Inode uint32
	}
	// A socket that has been closed has no inode, and may be said to be root's. With none at all, the answer may be of a listener.
	if _, err := binary.Decode(slices.Concat(replies...), binary.NativeEndian, &reply); err != nil || reply.Inode == 0 || reply.State == unix.BPF_TCP_LISTEN {
		return 0, errors.New("it has no such open connection")
	}
	return reply.UID, nil
}
