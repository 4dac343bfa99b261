//go:build unix

package portable

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// awaitInput lets go of mu while it waits, but not while it reads. So no input is ever out of a Read's sight.
func (c *Conn) awaitInput(p []byte) int {
	raw, _ := c.SyscallConn() // fails only for a nil connection
	c.mu.Unlock()
	err := raw.Read(func(fd uintptr) bool {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return n != 0
	})
	c.mu.Lock()
	if c.readErr == nil {
		c.readErr = err
	}
	return c.takeInput(p)
}

// takeInput reads what the kernel has now. It needs mu, and leaves any error in readErr.
func (c *Conn) takeInput(p []byte) (n int) {
	if c.readErr != nil {
		return 0
	}
	raw, _ := c.SyscallConn()
	_ = raw.Control(func(fd uintptr) { // awaitInput reports a closed connection
		var err error
		switch n, err = unix.Read(int(fd), p); {
		case err == nil && n == 0:
			c.readErr = io.EOF
		case err != nil && !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR):
			c.readErr = os.NewSyscallError("read", err)
		}
	})
	return max(n, 0)
}
