package owner

import (
	"net"
	"os"
	"syscall"
	"testing"
)

func pair(t *testing.T, addr string) (near, far net.Conn) {
	ln, err := net.Listen("tcp", addr)
	if err == nil {
		defer ln.Close()
		near, err = net.Dial("tcp", ln.Addr().String())
	}
	if err == nil {
		far, err = ln.Accept()
	}
	if err == nil {
		err = Check(near)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestAKernelThatDoesNotSayVouchesForNobody(t *testing.T) {
	near, _ := pair(t, "127.0.0.1:0")
	defer func(real int) { diagProtocol = real }(diagProtocol)
	if diagProtocol = 1000; Check(near) == nil {
		t.Error("the server is believed")
	}
}

// A stranger could otherwise send its answer, and close before it is looked up.
func TestASocketThatHasBeenClosedIsNobodys(t *testing.T) {
	near, far := pair(t, "127.0.0.1:0")
	if far.Close(); Check(near) == nil {
		t.Error("the server is believed")
	}
}

func TestAStrangerIsKnownOverIPv6(t *testing.T) {
	ln, err := net.Listen("tcp", "[::1]:0")
	if err != nil || ln.Close() != nil || os.Geteuid() != 0 {
		t.Skip("it needs IPv6, and only root can stand for other users")
	}
	near, far := pair(t, "[::1]:0")
	raw, _ := far.(*net.TCPConn).SyscallConn()
	if _ = raw.Control(func(fd uintptr) { _ = syscall.Fchown(int(fd), 1000, -1) }); Check(near) == nil {
		t.Error("the server is believed")
	}
}
