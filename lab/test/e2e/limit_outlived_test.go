package e2e

import (
	"crypto/tls"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab/test/crowd"
)

// The worker has no link while the limit runs out, and links the moment that drain has failed.
func TestADrainsLimitEndsNoHandshakeOnceThatDrainHasFailed(t *testing.T) {
	f := startOnOne(t)
	wss, _ := f.vips(7003)
	slow := tls.Client(crowd.Dial(t, f.Fleet, wss), &tls.Config{InsecureSkipVerify: true})
	check(t, slow.Handshake()) // so the worker has it, and awaits its request for a WebSocket
	f.MustRelay("drain", "gw1", "--detach")
	eventually(t, "the buckets left", func() bool { g := f.gateway("gw1"); return g.Buckets+g.Handoffs == 0 })

	processes := f.MustStatus().Node("gw1").Processes
	signalWorkers := func(s syscall.Signal) {
		for _, p := range processes {
			if p.Role == "tidewater" {
				check(t, syscall.Kill(p.PID, s))
			}
		}
	}
	signalWorkers(syscall.SIGSTOP)
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	f.fails(1, []string{"drain", "gw1", "--within", "2s"})
	signalWorkers(syscall.SIGCONT)

	drain := f.RelayCommand("drain", "gw1")
	check(t, drain.Start())
	eventually(t, "the drain waited for the handshake, or ended", func() bool {
		g := f.gateway("gw1")
		return strings.Contains(g.Trouble, "--deadline") || g.State == "drained"
	})
	_, err := io.WriteString(slow, "GET /ws HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	check(t, err)
	_, err = slow.Read(make([]byte, 1))
	check(t, err)
	check(t, drain.Wait())
}
