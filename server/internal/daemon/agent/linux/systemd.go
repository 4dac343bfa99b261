package linux

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// storeWith says FDPOLL=0, or systemd would close a descriptor that reports an error.
func storeWith(supervisor, name string, c syscall.Conn) (err error) {
	raw, _ := c.SyscallConn() // fails only for nil
	closed := raw.Control(func(fd uintptr) {
		err = notify(supervisor, "FDSTORE=1\nFDPOLL=0\nFDNAME="+name, unix.UnixRights(int(fd)))
	})
	return errors.Join(closed, err)
}

func unstore(supervisor, name string) error {
	return notify(supervisor, "FDSTOREREMOVE=1\nFDNAME="+name, nil)
}

// notify waits a second at most for room.
func notify(supervisor, text string, rights []byte) error {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(fd)
	_ = unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &unix.Timeval{Sec: 1})
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Sendmsg(fd, []byte(text), rights, &unix.SockaddrUnix{Name: supervisor}, 0)
	}
	return os.NewSyscallError("sendmsg", err)
}
