package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/relaytest"
)

// The test binary doubles as the program.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "-listen" {
		main()
		return
	}
	m.Run()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(f *relaytest.Fleet) *relaytest.Process {
	return f.Start(exec.Command(os.Args[0], "-listen", "127.0.0.1:0"))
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

func TestItMovesWithShutWindowsAndHalfClosed(t *testing.T) {
	f := relaytest.New(t)
	a, b := start(f), start(f)
	c := f.Dial(a)
	sent := stuff(t, c)
	f.Move(a, b)
	f.Abort(b)
	check(t, c.CloseWrite())
	f.Move(b, a)
	expectAll(t, c, sent)
}

func TestSIGTERMHandsConnectionsToTheNewWorker(t *testing.T) {
	f := relaytest.New(t)
	old := start(f)
	c := f.Dial(old)
	sent := stuff(t, c)
	start(f)
	check(t, errors.Join(old.Process.Signal(syscall.SIGTERM), old.Wait()))
	check(t, c.CloseWrite())
	expectAll(t, c, sent)
}
