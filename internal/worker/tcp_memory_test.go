//go:build linux

package worker_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/relaytest"
)

// pressures counts the times that TCP has run short of memory, and then rationed every socket of the host.
func pressures(t *testing.T) string {
	text, err := os.ReadFile("/proc/net/netstat")
	check(t, err)
	lines := strings.Split(string(text), "\n")
	for i, name := range strings.Fields(lines[0]) {
		if name == "TCPMemoryPressures" {
			return strings.Fields(lines[1])[i]
		}
	}
	t.Fatal("the kernel has no such count")
	return ""
}

// TCP's memory is the whole host's, so this runs in a guest of lab/test/kernels.
func TestASlowCrowdLeavesTCPItsMemory(t *testing.T) {
	if os.Getenv("RELAY_TEST_EMULATED") == "" {
		t.Skip("it needs a small host of its own")
	}
	check(t, exec.Command("ip", "link", "set", "lo", "up").Run())
	limits, err := os.ReadFile("/proc/sys/net/ipv4/tcp_mem")
	check(t, err)
	var low, pressure, most int
	_, err = fmt.Sscan(string(limits), &low, &pressure, &most)
	check(t, err)

	f := relaytest.New(t)
	ln, sent, before := f.Listen(), random(6<<20), pressures(t)
	var crowd []scene
	for range 2 * most * os.Getpagesize() / len(sent) {
		s := scene{client: f.Dial(ln), server: accept(t, ln)}.narrow(t)
		s.server.Park(func() {})
		check(t, write(s.server, sent))
		crowd = append(crowd, s)
	}
	if after := pressures(t); after != before {
		t.Errorf("TCP had run short %s times, and now %s", before, after)
	}
	other := scene{client: f.Dial(ln), server: accept(t, ln)}
	written := background(func() error { return write(other.client, sent) })
	check(t, other.server.SetDeadline(inAMinute()))
	expect(t, other.server, sent)
	check(t, <-written)
	for _, s := range []scene{crowd[0], crowd[len(crowd)-1]} {
		check(t, s.client.SetDeadline(time.Now().Add(time.Minute)))
		expect(t, s.client, sent)
	}
	for _, s := range crowd {
		_ = s.client.Close()
	}
}
