package examples

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"crypto/rand"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/machine"
)

func TestShutWindowsSurviveDrainsAndARestartOnARealFleet(t *testing.T) {
	f := labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1})
	f.MustRelay("drain", "gw2")
	status := f.MustStatus()
	sent := map[*net.TCPConn][]byte{}
	for _, vip := range []netip.Addr{status.VIP4, status.VIP6} {
		dial := func() *net.TCPConn {
			c, err := f.DialFrom(t.Context(), "client1", netip.AddrPortFrom(vip, 7000).String())
			check(t, err)
			t.Cleanup(func() { _ = c.Close() })
			return c.(*net.TCPConn)
		}
		shut, halfClosed := dial(), dial()
		sent[shut] = stuff(t, shut)
		sent[halfClosed] = sent[shut][:256<<10] // more than the client's window takes back
		_, err := halfClosed.Write(sent[halfClosed])
		check(t, errors.Join(err, halfClosed.CloseWrite()))
	}

	f.MustRelay("undrain", "gw2")
	f.MustRelay("drain", "gw1")
	f.MustRelay("lab", "fault", "kill", "gw1")
	restartOn(t, f, "gw2")

	for c, want := range sent {
		_ = c.CloseWrite() // half of them already have
		expectAll(t, c, want)
	}
}

// restartOn replaces a gateway's only echo worker with a new, unprivileged one.
func restartOn(t *testing.T, f *labtest.Fleet, gateway string) {
	processes := f.MustStatus().Node(gateway).Processes
	old := processes[slices.IndexFunc(processes, func(p machine.Process) bool { return p.Role == "echo" })].PID
	socket, err := f.AgentSocket(gateway)
	check(t, err)
	program, err := os.Open(filepath.Join(f.Options().BinDir, "echo")) // its directory may be closed to others
	check(t, err)
	defer program.Close()
	replacement := f.Command(gateway, "env", "RELAY_AGENT="+socket, "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "/proc/self/fd/3")
	replacement.ExtraFiles, replacement.Stderr = []*os.File{program}, t.Output()
	check(t, replacement.Start())
	t.Cleanup(func() { _, _ = replacement.Process.Kill(), replacement.Wait() })

	// It exits within its own time limit, with or without the connections.
	check(t, syscall.Kill(old, syscall.SIGTERM))
	for slices.Contains(f.MustStatus().Node(gateway).PIDs, old) {
		time.Sleep(20 * time.Millisecond)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// stuff writes, without reading, until the windows are shut in both directions.
func stuff(t *testing.T, c net.Conn) (sent []byte) {
	t.Helper()
	for block := make([]byte, 64<<10); len(sent) < 256<<20; {
		_, _ = rand.Read(block)
		check(t, c.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
		n, err := c.Write(block)
		if sent = append(sent, block[:n]...); errors.Is(err, os.ErrDeadlineExceeded) {
			return sent
		}
		check(t, err)
	}
	t.Fatal("the server takes input without bound")
	return nil
}

// expectAll checks that the client gets exactly want, and then the server's FIN.
func expectAll(t *testing.T, c net.Conn, want []byte) {
	t.Helper()
	check(t, c.SetReadDeadline(time.Now().Add(time.Minute)))
	if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%d bytes came back (%v), which are not the %d that were sent", len(got), err, len(want))
	}
}
