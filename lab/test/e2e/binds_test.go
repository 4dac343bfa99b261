package e2e

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// In its freeze, such a socket could take any user's port.
func TestALabsWorkerCannotBindASocketThatItHasLent(t *testing.T) {
	if _, err := datapath.FindCgroup2("/sys/fs/cgroup"); err != nil {
		t.Skip(err)
	}
	f := startOnOne(t)
	clients := crowd.Gather(t, f.Fleet, 10)
	var kept []int
	for _, p := range f.MustStatus().Node("gw1").Processes {
		if p.Role == "echo" {
			kept = append(kept, clientsSockets(t, p.PID)...)
		}
	}
	if len(kept) == 0 {
		t.Fatal("the workers have no sockets")
	}
	f.operate("drain", "gw1")
	refused := 0
	for _, fd := range kept {
		if errors.Is(unix.Bind(fd, anyPort(fd)), unix.EPERM) {
			refused++
		}
	}
	if refused < 10 {
		t.Errorf("it was refused for only %d of %d", refused, len(kept))
	}
	clients.Check()
}

// clientsSockets returns copies of a process's connected TCP sockets.
func clientsSockets(t *testing.T, pid int) (kept []int) {
	process := must(unix.PidfdOpen(pid, 0))
	defer unix.Close(process)
	for theirs := range 512 {
		fd, err := unix.PidfdGetfd(process, theirs, 0)
		if err != nil {
			continue
		}
		if info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO); err != nil || info.State != unix.BPF_TCP_ESTABLISHED {
			unix.Close(fd)
			continue
		}
		kept = append(kept, fd)
		t.Cleanup(func() { unix.Close(fd) })
	}
	return kept
}

func anyPort(fd int) unix.Sockaddr {
	if must(unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)) == unix.AF_INET {
		return &unix.SockaddrInet4{}
	}
	return &unix.SockaddrInet6{}
}
