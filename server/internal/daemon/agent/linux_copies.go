package agent

import (
	"errors"
	"net"
	"os"

	"github.com/coreos/go-systemd/v22/activation"
	"golang.org/x/sys/unix"
)

// lastingSocket returns a listening socket that systemd keeps open between one agent and the next, or nil
// with no systemd. Links wait in it meanwhile, and the kernel holds the descriptors that were sent on them.
func lastingSocket(path string) (*os.File, error) {
	if files := activation.Files(true); len(files) == 1 && files[0].Name() == "copies" {
		if _, err := os.Lstat(path); err == nil {
			return files[0], nil
		}
	}
	supervisor := os.Getenv("NOTIFY_SOCKET")
	if supervisor == "" {
		return nil, nil //nolint:nilnil // nothing is wrong
	}
	ln, err := listenForWorkers(path)
	if err != nil {
		return nil, err
	}
	ln.SetUnlinkOnClose(false)
	defer ln.Close()
	file, err := ln.File()
	if err != nil {
		return nil, err
	}
	if err := storeWith(supervisor, ln); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func storeWith(supervisor string, ln *net.UnixListener) error {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(fd)
	to := &unix.SockaddrUnix{Name: supervisor}
	raw, _ := ln.SyscallConn() // fails only for a nil listener
	_ = raw.Control(func(listening uintptr) {
		err = errors.Join(
			unix.Sendmsg(fd, []byte("FDSTOREREMOVE=1\nFDNAME=copies"), nil, to, unix.MSG_DONTWAIT), // one whose path was deleted
			unix.Sendmsg(fd, []byte("FDSTORE=1\nFDNAME=copies"), unix.UnixRights(int(listening)), to, unix.MSG_DONTWAIT),
		)
	})
	return os.NewSyscallError("sendmsg", err)
}

// lastingWorkers is one life's descriptor for the lasting socket.
type lastingWorkers struct{ ln *net.UnixListener }

func (w lastingWorkers) Close() error { return w.ln.Close() }

func (w lastingWorkers) Accept() (_ Link, pid int, uid uint32, _ error) {
	return newLink(w.ln.AcceptUnix())
}
