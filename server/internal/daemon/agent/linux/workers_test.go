package linux

import (
	"errors"
	"net"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestALinkThatWasNeverAcceptedDoesNotHoldUpAStop(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	deaf, err := net.Listen("tcp4", "127.0.0.1:0")
	check(err)
	defer deaf.Close()
	lingering, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	check(err)
	check(unix.Connect(lingering, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: deaf.Addr().(*net.TCPAddr).Port}))
	for unix.Send(lingering, make([]byte, 1<<20), unix.MSG_DONTWAIT) == nil {
	}
	check(unix.SetsockoptLinger(lingering, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: 3600}))

	t.Chdir(t.TempDir()) // a socket's path must be short
	path := filepath.Join("run", "agent.sock")
	ln, err := listenForWorkers(path)
	check(err)
	link, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
	check(err)
	_, _, err = link.WriteMsgUnix([]byte{0}, unix.UnixRights(lingering), nil)
	check(errors.Join(err, unix.Close(lingering), link.Close()))

	closed := make(chan error, 1)
	go func() { closed <- (&keptSocket{path: path, ln: ln}).Close() }()
	select {
	case err := <-closed:
		check(err)
	case <-time.After(20 * time.Second):
		t.Fatal("it is waiting for the lingering socket's peer")
	}
}
