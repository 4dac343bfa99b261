package sockdiag

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Conn sees the network namespace in which it was opened. It is safe for
// concurrent use, and serves one call at a time.
type Conn struct {
	mu     sync.Mutex
	fd     int // -1 once closed
	seq    uint32
	device uint32
	buf    [32 << 10]byte // the kernel's largest batch of replies
}

// Open connects to the kernel.
func Open() (*Conn, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, fmt.Errorf("opening sock_diag (the kernel needs CONFIG_INET_DIAG): %w", err)
	}
	return &Conn{fd: fd}, nil
}

// SetDevice has it find, by their addresses, the sockets that are bound to one
// device as well as those that are bound to none. No other call may be under way.
func (c *Conn) SetDevice(index uint32) { c.device = index }

// Close releases the connection.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	fd := c.fd
	c.fd = -1
	return os.NewSyscallError("close", unix.Close(fd))
}

// exchange sends one request and passes each socket in the answer to visit.
func (c *Conn) exchange(kind, flags uint16, req request, visit func(reply)) error {
	return c.exchangeRaw(func(seq uint32) []byte { return req.marshal(kind, flags, seq) }, func(data []byte) error {
		r, err := parseReply(data)
		if err == nil {
			visit(r)
		}
		return err
	})
}

func (c *Conn) exchangeRaw(request func(seq uint32) []byte, visit func(reply []byte) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seq++
	if _, err := unix.Write(c.fd, request(c.seq)); err != nil {
		return err
	}
	for {
		n, err := unix.Read(c.fd, c.buf[:])
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return err
		}
		if done, err := c.deliver(c.buf[:n], visit); done || err != nil {
			return err
		}
	}
}

func (c *Conn) deliver(batch []byte, visit func(reply []byte) error) (done bool, err error) {
	messages, err := syscall.ParseNetlinkMessage(batch)
	if err != nil {
		return false, err
	}
	for _, m := range messages {
		if m.Header.Seq != c.seq {
			continue // left over from an exchange that failed
		}
		if m.Header.Type == unix.NLMSG_DONE || m.Header.Type == unix.NLMSG_ERROR {
			return true, status(m.Data)
		}
		if err := visit(m.Data); err != nil {
			return false, err
		}
		done = m.Header.Flags&unix.NLM_F_MULTI == 0
	}
	return done, nil
}

func status(data []byte) error {
	if code := int32(binary.NativeEndian.Uint32(data)); code < 0 {
		return unix.Errno(-code)
	}
	return nil
}
