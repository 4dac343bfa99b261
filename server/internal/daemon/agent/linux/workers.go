package linux

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

// listenForWorkers may replace an old socket, since only one agent at a time
// can have opened the gate.
func listenForWorkers(path string) (*net.UnixListener, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	ln, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return nil, err
	}
	return ln, os.Chmod(path, 0o666)
}

type linuxWorkers struct{ *keptSocket }

func (w linuxWorkers) Accept() (_ host.Link, pid int, uid uint32, _ error) {
	return newLink(w.AcceptUnix())
}

func newLink(conn *net.UnixConn, err error) (_ host.Link, pid int, uid uint32, _ error) {
	if err != nil {
		return nil, 0, 0, err
	}
	peer, err := credentials(conn)
	if err != nil {
		return nil, 0, 0, errors.Join(err, conn.Close())
	}
	return linuxLink{workerlink.New(conn), conn}, int(peer.Pid), peer.Uid, nil
}

type linuxLink struct {
	*workerlink.Link
	conn *net.UnixConn
}

func (l linuxLink) SetReadDeadline(t time.Time) error { return l.conn.SetReadDeadline(t) }

func credentials(conn *net.UnixConn) (peer *unix.Ucred, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(fd uintptr) {
		peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	return peer, errors.Join(controlErr, err)
}

// Runs needs no sight of /proc, which the agent's unit hides.
func (linuxTable) Runs(pid int) bool {
	fd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return pid > 0 && !errors.Is(unix.Kill(pid, 0), unix.ESRCH)
	}
	defer unix.Close(fd)
	exited, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return exited <= 0
}
