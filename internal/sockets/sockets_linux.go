package sockets

import "golang.org/x/sys/unix"

// Connected reports whether a connect is over, and how it has failed. It has not failed if the peer has sent
// something, even if a reset has followed. That error stays in the socket, for whoever reads to the end.
func Connected(fd int) (over bool, _ error) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
	switch {
	case err != nil:
		return true, err
	case info.State == unix.BPF_TCP_SYN_SENT:
		return false, nil
	case info.State != unix.BPF_TCP_CLOSE || info.Bytes_received > 0:
		return true, nil
	}
	errno, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
	if errno != 0 {
		err = unix.Errno(errno)
	}
	return true, err
}

// PrepareForPair sets the options that both sockets of a proxy's pair need from their first segment on.
// An urgent byte stays in the stream, and the process's death sends a reset, since a FIN would say that the stream is whole.
func PrepareForPair(fd int) {
	// These fail only for a bad descriptor.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1)
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
}

// Nowhere is the index of no device. A socket that is bound to it hears and sends nothing, and no
// lookup of its addresses finds it. Anybody may bind one so, and only CAP_NET_RAW can undo that.
const Nowhere = 1<<31 - 1
