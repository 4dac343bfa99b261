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
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
)

// A supervisor runs gw1's agent as systemd does for FileDescriptorStoreMax. TestUpkeepUnderSystemd has the real one.
type supervisor struct {
	*world
	argv   []string
	notify *net.UnixConn
	agent  *exec.Cmd
	told   chan string

	mu     sync.Mutex
	stored map[string]*os.File
}

func (w *world) supervise() *supervisor {
	s, addr := &supervisor{world: w, told: make(chan string, 16), stored: map[string]*os.File{}}, &net.UnixAddr{Name: "@notify-" + rand.Text()}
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
	go s.hear()
	w.t.Cleanup(func() { s.stop(syscall.SIGKILL); s.notify.Close(); s.emptyStore() })
	s.start()
	return s
}

func (s *supervisor) start() {
	s.launch()
	s.awaitWord("READY=1")
}

func (s *supervisor) launch() {
	s.mu.Lock()
	names, files := []string{}, []*os.File{}
	for name, file := range s.stored {
		names, files = append(names, name), append(files, file)
	}
	s.agent = s.Command("gw1", slices.Insert(slices.Clone(s.argv), 2, fmt.Sprint("LISTEN_FDS=", len(files)), "LISTEN_FDNAMES="+strings.Join(names, ":"))...)
	s.agent.ExtraFiles, s.agent.Stderr = files, s.t.Output()
	err := s.agent.Start()
	s.mu.Unlock()
	s.check(err)
}

func (s *supervisor) hear() {
	for text, rights := make([]byte, 4096), make([]byte, 4096); ; {
		n, size, _, _, err := s.notify.ReadMsgUnix(text, rights)
		if err != nil {
			return
		}
		_, name, named := strings.Cut(string(text[:n]), "FDNAME=")
		if !named {
			s.told <- string(text[:n])
			continue
		}
		s.mu.Lock()
		s.stored[name].Close()
		delete(s.stored, name)
		if messages, _ := unix.ParseSocketControlMessage(rights[:size]); len(messages) > 0 {
			fds, _ := unix.ParseUnixRights(&messages[0])
			s.stored[name] = os.NewFile(uintptr(fds[0]), name)
		}
		s.mu.Unlock()
	}
}

func (s *supervisor) awaitWord(word string) {
	select {
	case got := <-s.told:
		if got != word {
			s.t.Fatalf("got %q, want %q", got, word)
		}
	case <-time.After(patience):
		s.t.Fatal("nobody said", word)
	}
}

// stop returns when all that the agent said has been heard.
func (s *supervisor) stop(signal syscall.Signal) {
	_ = s.agent.Process.Signal(signal)
	_ = s.agent.Wait()
	s.check(s.Enter("gw1", func() error {
		c, err := net.Dial("unixgram", s.notify.LocalAddr().String())
		if err == nil {
			_, err = io.WriteString(c, "stopped")
			_ = c.Close()
		}
		return err
	}))
	s.awaitWord("stopped")
}

// emptyStore is what systemd does when the unit is stopped.
func (s *supervisor) emptyStore() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, file := range s.stored {
		file.Close()
	}
	clear(s.stored)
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

		var exited <-chan error
		if when == "while the agent is dead" {
			s.stop(syscall.SIGKILL)
			exited = s.beginExit(old)
			s.start()
		} else {
			exited = s.beginExit(old)
			for range 2 {
				s.stop(syscall.SIGTERM)
				s.start()
			}
		}

		s.serveOnce(when, want)
		s.check(<-exited)
	}

	s.t.Log("after an agent has died, with a connection that was handed off after Close")
	old := s.startLeaver("after Close")
	s.order("buy")
	old.says.Scan()
	s.stop(syscall.SIGKILL)
	exited := s.beginExit(old)
	s.start()
	s.serveOnce("after a death", map[string]bool{"state, buy": true})
	s.check(<-exited)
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
