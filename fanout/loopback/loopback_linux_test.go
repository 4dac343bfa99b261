package loopback

import (
	"net"
	"testing"
)

func TestAKernelThatDoesNotSayWhoCallsIsNoticed(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	defer func(real int) { diagProtocol = real }(diagProtocol)
	with := KnowsUsers(ln.Addr())
	if diagProtocol = 1000; !with || KnowsUsers(ln.Addr()) {
		t.Errorf("with sock_diag it says %t, and without it must say false", with)
	}
}
