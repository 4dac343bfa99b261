package agent

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// lastingSocket returns a listening socket that systemd keeps open between one agent and the next, or nil
// with no systemd. Links wait in it meanwhile, and the kernel holds the descriptors that were sent on them.
func lastingSocket(path string, inherited []*os.File) (lasting *os.File, _ *shelves, _ error) {
	supervisor := os.Getenv("NOTIFY_SOCKET")
	s := &shelves{supervisor: supervisor, left: map[string]shelved{}, used: map[string]shelved{}}
	for _, file := range inherited {
		if _, err := os.Lstat(path); file.Name() == "copies" && err == nil {
			lasting = file
		}
		s.inherit(file)
	}
	if lasting != nil || supervisor == "" {
		return lasting, s, nil
	}
	ln, err := listenForWorkers(path)
	if err != nil {
		return nil, s, err
	}
	ln.SetUnlinkOnClose(false)
	defer ln.Close()
	// The store may have one whose path was deleted.
	if err := errors.Join(unstore(supervisor, "copies"), storeWith(supervisor, "copies", ln)); err != nil {
		return nil, s, err
	}
	lasting, err = ln.File()
	return lasting, s, err
}

// storeWith says FDPOLL=0, or systemd would close a link that has ended.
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

// lastingWorkers is one life's descriptor for the lasting socket. What the last agent left comes first.
type lastingWorkers struct {
	ln      *net.UnixListener
	shelves *shelves
}

func (w lastingWorkers) Close() error { return w.ln.Close() }

func (w lastingWorkers) Accept() (_ Link, pid int, uid uint32, _ error) {
	if left := w.shelves.take(); left != nil {
		conn, err := duplicate(left)
		if err != nil { // it stays on its shelf, for the next incarnation
			return nil, 0, 0, err
		}
		link, pid, uid, err := newIntactLink(conn, w.shelves.shelfOf(left), true)
		return inheritedLink{link}, pid, uid, err
	}
	conn, err := w.ln.AcceptUnix()
	if err == nil && hasHungUp(conn) {
		return newIntactLink(conn, w.shelves.newShelf(), false)
	}
	return newLink(conn, err)
}
