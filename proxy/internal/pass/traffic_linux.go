package pass

import (
	"net"
	"time"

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

// silence returns how long ago the peer's TCP last sent anything, and any data. Both are zero if the socket cannot be asked.
func silence(c net.Conn) (ofAll, ofData time.Duration) {
	control(c, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			ofData = time.Duration(info.Last_data_recv) * time.Millisecond
			ofAll = min(ofData, time.Duration(info.Last_ack_recv)*time.Millisecond)
		}
		return err
	})
	return ofAll, ofData
}
