package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sys/unix"
)

// lastWords has clients say their last and leave while the backend restarts, and their gateway is drained and loses its power.
func lastWords(r *round) {
	for _, g := range gateways[:3] {
		leave, allLeave := context.WithCancel(context.Background())
		for _, port := range []uint16{proxyPort, proxyTLSPort} {
			r.join(60, habit{kind: "leaving", port: port, nearby: true, talk: func(c *client) error { return c.leaveAfter(leave) }})
		}
		time.Sleep(2 * sec)
		back := make(chan struct{})
		go func() { r.backend.restart(false, 6*sec); close(back) }()
		time.Sleep(sec)
		allLeave()
		time.Sleep(upTo(r.rand, sec))
		r.mustPowerOff("D1", g, "clients that had left")
		<-back
	}
}

// leaveAfter waits, sends a burst, sees it acknowledged, and sends a FIN. It wants no replies.
func (c *client) leaveAfter(leave context.Context) error {
	url := fmt.Sprint("ws://proxy/ws/", c.log.local.Port())
	ws, _, err := websocket.Dial(context.Background(), url, &websocket.DialOptions{HTTPClient: c.viaProxy()}) //nolint:bodyclose // Dial owns it
	if err != nil {
		return err
	}
	<-leave.Done()
	sleep(c.stay, upTo(c.rand, sec))
	for i := range 1 + c.rand.IntN(50) {
		line := fmt.Appendf(nil, "PING t%d\n", i)
		c.log.sent.add(now(), line)
		if err := ws.Write(context.Background(), websocket.MessageText, line); err != nil {
			return err
		}
	}
	raw, err := c.socket.SyscallConn()
	for unacknowledged := 1; err == nil && unacknowledged > 0; sleep(c.stay, 10*time.Millisecond) {
		if c.stay.Err() != nil {
			return os.ErrDeadlineExceeded
		}
		_ = raw.Control(func(fd uintptr) { unacknowledged, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }) // it is open
	}
	if c.log.leaves = err == nil; c.log.leaves {
		_ = c.socket.CloseWrite() // the reader sees any failure
		_, err = io.Copy(io.Discard, c.socket)
	}
	return err
}

// logCrashes kills the message log in a drain and among moves, and starts it again on its disk. Nobody may miss a message.
func logCrashes(r *round) {
	var log *os.Process
	var argv []string
	for _, pid := range r.lab.BackbonePids {
		line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		if r.check(err); strings.Contains(string(line), "\x00backbone\x00") {
			log, _ = os.FindProcess(pid) // it cannot fail on Unix
			argv = strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")
		}
	}
	if r.expect("audit", log != nil, "the log is not running"); log == nil {
		return
	}
	kill := func() {
		r.check(log.Signal(syscall.SIGKILL))
		_, _ = log.Wait() // the first is the lab's child
	}
	crash := func() {
		from := now()
		kill()
		time.Sleep(sec/2 + upTo(r.rand, sec))
		cmd := exec.Command("ip", append([]string{"netns", "exec", r.lab.Proxy.Netns}, argv...)...)
		if err := cmd.Start(); err == nil {
			log = cmd.Process
		} else {
			r.check(err)
		}
		r.note("%.3f-%.3f the log is down", from.Seconds(), now().Seconds())
		time.Sleep(4 * sec)
	}
	r.cleanups = append(r.cleanups, kill)
	r.patch(crash)
	r.shuffle(func() {
		for range 3 {
			crash()
		}
	})
}
