package agent

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/workerlink"
)

// An intactLink had ended before it was accepted, so it may be all that holds its sockets. It is read
// without being emptied, and stays on its shelf until a keeper has stored another. So a crash loses nothing.
type intactLink struct {
	linuxLink
	shelf  func(*net.UnixConn) error
	stored bool // already, by the last agent
}

func newIntactLink(conn *net.UnixConn, shelf func(*net.UnixConn) error, stored bool) (_ Link, pid int, uid uint32, _ error) {
	peer, err := credentials(conn)
	if err != nil {
		return nil, 0, 0, errors.Join(err, conn.Close())
	}
	return intactLink{linuxLink{workerlink.NewPeeking(conn), conn}, shelf, stored}, int(peer.Pid), peer.Uid, nil
}

// store may fail: the keeper stores a link of its own next, and says so if it cannot.
func (l intactLink) store() {
	if !l.stored {
		if c, err := duplicate(l.conn); err == nil {
			_ = l.shelf(c)
		}
	}
}

func duplicate(conn *net.UnixConn) (*net.UnixConn, error) {
	file, err := conn.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	c, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return c.(*net.UnixConn), nil
}

func hasHungUp(conn *net.UnixConn) (ended bool) {
	raw, _ := conn.SyscallConn() // fails only for nil
	_ = raw.Control(func(fd uintptr) {
		state := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		for _, err := unix.Poll(state, 0); errors.Is(err, unix.EINTR); _, err = unix.Poll(state, 0) {
		}
		ended = state[0].Revents&unix.POLLRDHUP != 0
	})
	return ended
}
