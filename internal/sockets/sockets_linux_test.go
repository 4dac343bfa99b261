package sockets

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// resetAfter returns a socket whose peer has accepted it, said these words, and reset it.
func resetAfter(t *testing.T, words string) int {
	ln, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer ln.Close()
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	check(t, err)
	t.Cleanup(func() { _ = unix.Close(fd) })
	check(t, unix.Connect(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: ln.Addr().(*net.TCPAddr).Port}))
	peer, err := ln.AcceptTCP()
	check(t, err)
	_, err = peer.Write([]byte(words))
	check(t, errors.Join(err, peer.SetLinger(0), peer.Close()))
	for n := 0; n <= 0; { // it asks for no event, so only the reset wakes it
		n, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd)}}, -1)
	}
	return fd
}

func TestAConnectFailsForAResetOnlyIfThePeerHasSaidNothing(t *testing.T) {
	if over, err := Connected(resetAfter(t, "")); !over || !errors.Is(err, unix.ECONNRESET) {
		t.Errorf("with no words, it says %t and %v", over, err)
	}
	fd, buffer := resetAfter(t, "busy"), make([]byte, 10)
	if over, err := Connected(fd); !over || err != nil {
		t.Fatalf("with words, it says %t and %v", over, err)
	}
	n, err := unix.Read(fd, buffer)
	check(t, err)
	if _, err = unix.Read(fd, buffer[n:]); string(buffer[:n]) != "busy" || !errors.Is(err, unix.ECONNRESET) {
		t.Errorf("it reads %q and then %v", buffer[:n], err)
	}
}
