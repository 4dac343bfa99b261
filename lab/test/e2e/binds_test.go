package e2e

import (
	"bufio"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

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
	f.restartAgentWithoutBTF("gw1") // a socket that is read in place is never in repair mode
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

// "ip netns exec" leaves a program outside the gateway's cgroup.
func TestAWorkerWhoseBindsTheAgentCannotSeeIsRefusedUnlessItIsRoots(t *testing.T) {
	f := startOnOne(t)
	agent := filepath.Join(f.Dir(), "nodes", "gw1", "run", "agent.sock")
	program := must(os.Open(filepath.Join(f.Options().BinDir, "echo"))) // others may be unable to walk the path to it
	defer program.Close()
	for user, port := range map[uint32]string{0: "7100", 40001: "7101"} {
		worker := exec.CommandContext(t.Context(), "/proc/self/fd/3", "-listen", ":"+port)
		worker.Env, worker.ExtraFiles, worker.Dir = []string{"RELAY_AGENT=" + agent}, []*os.File{program}, "/"
		worker.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}}
		said := must(worker.StderrPipe())
		check(t, f.Enter("gw1", worker.Start))
		t.Cleanup(func() { _ = worker.Wait() })
		if user != 0 {
			defer time.AfterFunc(time.Minute, func() { _ = worker.Process.Kill() }).Stop()
			lines := bufio.NewScanner(said)
			for lines.Scan() && !strings.Contains(lines.Text(), "outside the agent's --cgroup") {
			}
			if lines.Text() == "" {
				t.Fatal("the worker was not told why it is refused")
			}
		}
	}
	dial := func(port string, patience time.Duration) error {
		return f.Enter("client1", func() error {
			c, err := net.DialTimeout("tcp", net.JoinHostPort(f.MustStatus().VIP4.String(), port), patience)
			if err == nil {
				c.Close()
			}
			return err
		})
	}
	if err := dial("7100", time.Minute); err != nil {
		t.Errorf("root's worker gets no client: %v", err)
	}
	if dial("7101", 2*time.Second) == nil {
		t.Error("the other's worker gets clients")
	}
}
