package pass

import "golang.org/x/sys/unix"

// acknowledged counts the bytes that the client's TCP has taken. It is zero if the socket cannot be asked.
func (w Wire) acknowledged() (n uint64) {
	w.control(func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			n = info.Bytes_acked
		}
		return err
	})
	return n
}
