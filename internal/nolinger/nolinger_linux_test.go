package nolinger_test

import (
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/nolinger"
	"github.com/tidewater/relay/internal/workerlink"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// lingering returns the only descriptor of a socket whose close would wait for an hour.
func lingering(t *testing.T) int {
	deaf := must(net.Listen("tcp4", "127.0.0.1:0"))
	t.Cleanup(func() { deaf.Close() })
	fd := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	must(0, unix.Connect(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: deaf.Addr().(*net.TCPAddr).Port}))
	for unix.Send(fd, make([]byte, 1<<20), unix.MSG_DONTWAIT) == nil {
	}
	must(0, unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: 3600}))
	return fd
}

func expectReturn(t *testing.T, call func()) {
	done := make(chan struct{})
	go func() { call(); close(done) }()
	select {
	case <-done:
	case <-time.After(20 * time.Second):
		t.Fatal("it is waiting for the socket's peer")
	}
}

func TestCloseDoesNotLinger(t *testing.T) {
	fd := lingering(t)
	expectReturn(t, func() { nolinger.Close(fd) })
}

// withUnread returns a socket that has such a descriptor waiting in it.
func withUnread(t *testing.T) *net.UnixConn {
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { unix.Close(pair[0]) })
	fd := lingering(t)
	must(0, unix.Sendmsg(pair[0], []byte{0}, unix.UnixRights(fd), nil, 0))
	unix.Close(fd)
	file := os.NewFile(uintptr(pair[1]), "link")
	defer file.Close()
	return must(net.FileConn(file)).(*net.UnixConn)
}

func TestALinkDoesNotLingerForADescriptorThatIsUnread(t *testing.T) {
	link := workerlink.New(withUnread(t))
	expectReturn(t, func() {
		_ = link.Send(&workerlink.Message{}, workerlink.NoFD) // which fails, and so ends the link
		link.Close()
	})
}

func TestALinkDoesNotLingerInTheLastGoroutineToUseIt(t *testing.T) {
	conn := withUnread(t)
	link := workerlink.New(conn)
	expectReturn(t, func() {
		_ = must(conn.SyscallConn()).Control(func(uintptr) {
			go link.Close()
			_, _ = conn.Write(make([]byte, 64<<20)) // which waits until it is being closed
		})
		link.Close()
	})
}
