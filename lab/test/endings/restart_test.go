package endings

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
)

// A supervisor runs gw1's agent as systemd does for FileDescriptorStoreMax=1. TestUpkeepUnderSystemd has the real one.
type supervisor struct {
	*world
	argv     []string
	notify   *net.UnixConn
	stored   *os.File
	storedFD int
	agent    *exec.Cmd
}

func (w *world) supervise() *supervisor {
	s, addr := &supervisor{world: w}, &net.UnixAddr{Name: "@notify-" + rand.Text()}
	w.check(w.Enter("gw1", func() (err error) { s.notify, err = net.ListenUnixgram("unixgram", addr); return err }))
	for _, p := range w.MustStatus().Node("gw1").Processes {
		read := func(name string) []string {
			text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.PID, name))
			w.check(err)
			return strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00")
		}
		if p.Role == "agent" {
			s.argv = slices.Concat([]string{"env", "-i"}, read("environ"),
				[]string{"NOTIFY_SOCKET=" + addr.Name, "/bin/sh", "-c", `LISTEN_PID=$$ exec "$@"`, "sh"}, read("cmdline"))
		}
	}
	w.check(w.Fault(w.t.Context(), "kill-agent", "gw1", ""))
	w.t.Cleanup(func() { s.stop(syscall.SIGKILL); s.notify.Close(); s.stored.Close() })
	s.start()
	return s
}

func (s *supervisor) start() {
	if s.stored == nil {
		s.agent = s.Command("gw1", s.argv...)
	} else {
		s.agent = s.Command("gw1", slices.Insert(slices.Clone(s.argv), 2, "LISTEN_FDS=1", "LISTEN_FDNAMES=copies")...)
		s.agent.ExtraFiles = []*os.File{s.stored}
	}
	s.agent.Stderr = s.t.Output()
	s.check(s.agent.Start())
	s.check(s.notify.SetReadDeadline(time.Now().Add(patience)))
	for text, rights := make([]byte, 4096), make([]byte, 4096); ; {
		n, size, _, _, err := s.notify.ReadMsgUnix(text, rights)
		s.check(err)
		if messages, _ := unix.ParseSocketControlMessage(rights[:size]); len(messages) > 0 {
			fds, err := unix.ParseUnixRights(&messages[0])
			s.check(err)
			s.stored, s.storedFD = os.NewFile(uintptr(fds[0]), "copies"), fds[0]
		}
		if string(text[:n]) == "READY=1" {
			return
		}
	}
}

func (s *supervisor) stop(signal syscall.Signal) {
	_ = s.agent.Process.Signal(signal)
	_ = s.agent.Wait()
}

func (s *supervisor) awaitConnections(n int) {
	count := regexp.MustCompile(fmt.Sprintf(`"connections": *%d\b`, n))
	s.await(fmt.Sprint("the agent to count ", n), func() bool { return count.MatchString(s.Relay("status", "--json").Stdout) })
}

func (s *supervisor) outlastsARestart() {
	for _, when := range []string{"before two restarts", "while the agent is dead"} {
		s.t.Log(when)
		const clients = 40
		old, want := s.startLeaver("at once"), map[string]bool{"state, buy 0": true}
		s.awaitConnections(0)
		for i := range clients {
			if s.order(fmt.Sprint("buy ", i)); i > 0 {
				want[fmt.Sprint("buy ", i)] = true
			}
		}
		s.awaitConnections(clients)

		if when == "while the agent is dead" {
			s.stop(syscall.SIGKILL)
			s.check(old.exit())
			s.start()
		} else {
			s.check(old.exit())
			for range 2 {
				s.stop(syscall.SIGTERM)
				s.start()
			}
		}

		s.serveOnce(when, want)
	}

	s.t.Log("after an agent that had the copies has died")
	old := s.startLeaver("after Close")
	s.order("buy")
	old.says.Scan()
	s.stop(syscall.SIGKILL)
	s.await("the worker to copy it again", func() bool {
		waiting, _ := unix.Poll([]unix.PollFd{{Fd: int32(s.storedFD), Events: unix.POLLIN}}, 0)
		return waiting == 1
	})
	s.check(old.exit())
	s.start()
	s.serveOnce("after a death", map[string]bool{"state, buy": true})
}

func (s *supervisor) serveOnce(when string, want map[string]bool) {
	next, heard := s.listen("gw1", transports[0]), make(chan string, 2*len(want))
	go relay.Serve(next, func(c relay.Conn) { //nolint:errcheck // it ends with its listener
		input, _ := io.ReadAll(c)
		heard <- string(c.State()) + string(input)
	})
	s.hearOnce(when, heard, want)
	s.check(next.Retire(s.t.Context()))
}
