package workerlink

import (
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// NewPeeking is New for a link that has ended. It leaves all in the link, descriptors
// too, so whoever else holds c can read it again. Only one may do so at a time.
func NewPeeking(c *net.UnixConn) *Link {
	l := New(c)
	l.frames.Reset(&peeker{rights: &l.rights, buffer: make([]byte, 128<<10)})
	return l
}

type peeker struct {
	rights  *rightsReader
	buffer  []byte
	pending []byte
	offset  int
}

func (r *peeker) Read(p []byte) (n int, err error) {
	for len(r.pending) == 0 {
		raw, _ := r.rights.conn.SyscallConn() // fails only for nil
		if closed := raw.Control(func(fd uintptr) { err = r.peek(int(fd)) }); closed != nil {
			return 0, closed
		} else if err != nil {
			return 0, err
		}
	}
	n = copy(p, r.pending)
	r.pending = r.pending[n:]
	return n, nil
}

func (r *peeker) peek(fd int) error {
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, r.offset); err != nil {
		return os.NewSyscallError("setsockopt", err)
	}
	n, controlSize, flags, _, err := unix.Recvmsg(fd, r.buffer, r.rights.control, unix.MSG_PEEK|unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("recvmsg", err)
	} else if n == 0 {
		return io.EOF
	}
	if n == len(r.buffer) && controlSize > 0 { // the rest of what came with those descriptors would bring them again
		fds, _ := appendRights(nil, r.rights.control[:controlSize], flags)
		closeAll(fds)
		r.buffer = make([]byte, 2*n)
		return nil
	}
	r.pending, r.offset = r.buffer[:n], r.offset+n
	return r.rights.add(controlSize, flags)
}
