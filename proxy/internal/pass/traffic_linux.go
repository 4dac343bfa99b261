package pass

import (
	"net"

	"golang.org/x/sys/unix"
)

// traffic counts the bytes that the peer's TCP has taken or sent. It is zero if the socket cannot be asked.
func traffic(c net.Conn) (n uint64) {
	control(c, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			n = info.Bytes_acked + info.Bytes_received
		}
		return err
	})
	return n
}
