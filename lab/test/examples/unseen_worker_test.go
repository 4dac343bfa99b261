package examples

import (
	"bufio"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

const withNoBeacon = "w.beacon.close(); w.name = ''"

func TestADrainWaitsForAClientThatAWorkerWithNoBeaconNeverReported(t *testing.T) {
	f := labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1})
	worker := startAltered(t, f, "gw1", withNoBeacon)
	startAltered(t, f, "gw2", "")
	f.MustRelay("drain", "gw2")
	f.MustRelay("undrain", "gw2")
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	c, err := f.DialFrom(t.Context(), "client1", netip.AddrPortFrom(f.MustStatus().VIP4, 7100).String())
	check(t, err)
	(&lineClient{t, c, bufio.NewReader(c)}).exchange("one\n", "1 one\n")
	check(t, worker.Process.Signal(syscall.SIGSTOP))
	_, err = syscall.Wait4(worker.Process.Pid, nil, syscall.WUNTRACED, nil)
	check(t, err)
	_, err = io.WriteString(c, "unread\n")
	check(t, err)
	check(t, c.(*net.TCPConn).SetLinger(0))
	check(t, c.Close())
	f.MustRelay("lab", "fault", "restart-agent", "gw1")

	if r := f.Relay("drain", "gw1", "--within", "15s"); r.Code != 1 || !strings.Contains(r.Stderr, "port 7100 has yet to close 1") {
		t.Fatalf("the drain exited with %d: %s", r.Code, r.Stderr)
	}
	check(t, worker.Process.Signal(syscall.SIGCONT))
	f.MustRelay("drain", "gw1")
}

func TestTheNotesOfAWorkerWithNoBeaconHoldUpNoMove(t *testing.T) {
	f, _, _, c := oneClientOnGw1(t, withNoBeacon, withNoBeacon)
	f.MustRelay("drain", "gw1")
	f.MustRelay("undrain", "gw1")
	f.MustRelay("drain", "gw2")
	f.MustRelay("undrain", "gw2")
	(&lineClient{t, c, bufio.NewReader(c)}).exchange("two\n", "2 two\n")

	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	check(t, c.CloseWrite())
	_, err := io.ReadAll(c)
	check(t, err)
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	f.MustRelay("drain", "gw1")
}
