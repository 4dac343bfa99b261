package linux

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

func TestListenersAtAnotherAddressOfThePortAreNotCounted(t *testing.T) {
	diag, err := sockdiag.Open()
	if err != nil {
		t.Fatal(err)
	}
	defer diag.Close()
	sharing := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	}}
	port, counts := 0, ""
	for _, host := range []string{"127.0.36.1", "127.0.36.1", "127.0.36.2", "127.0.36.3", "127.0.36.1"} {
		ln, err := sharing.Listen(t.Context(), "tcp", net.JoinHostPort(host, fmt.Sprint(port)))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = ln.Close() })
		port = ln.Addr().(*net.TCPAddr).Port
		raw, _ := ln.(*net.TCPListener).SyscallConn()
		var n int
		if failure := raw.Control(func(fd uintptr) { n, err = linuxTable{Conn: diag}.countSharers(int(fd)) }); failure != nil || err != nil {
			t.Fatal(errors.Join(failure, err))
		}
		counts += fmt.Sprint(n)
	}
	if counts != "12113" {
		t.Errorf("it counts %s", counts)
	}
}
