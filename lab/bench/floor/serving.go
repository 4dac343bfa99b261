package floor

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab"
)

// Port is where Serving listens. The lab must let clients reach it.
const Port = 7100

const (
	audience = 8000 // both ends are in this process
	rounds   = 8
	interval = 250 * time.Millisecond
)

// Serving is the least CPU that a delivery can cost a gateway, over the lab's
// real path: one thread writes a message to every socket in turn, with no TLS.
// The gateway must be the lab's only one.
func Serving(gateway, client lab.NodeStatus, vip netip.Addr, size int) (each time.Duration, err error) {
	var pairs []pair
	defer func() { closeAll(pairs) }()
	err = gateway.Enter(func() error {
		listener, err := listen()
		if err != nil {
			return err
		}
		defer unix.Close(listener)
		for err == nil && len(pairs) < audience {
			pairs = append(pairs, pair{-1, -1})
			err = pairs[len(pairs)-1].join(listener, client, vip)
		}
		if err == nil {
			each, err = fanOut(pairs, make([]byte, size))
		}
		return err
	})
	return each, err
}

func listen() (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fd, err
	}
	return fd, errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1), patient(fd),
		unix.Bind(fd, &unix.SockaddrInet4{Port: Port}), unix.Listen(fd, 16))
}

func patient(fd int) error {
	limit := &unix.Timeval{Sec: 10}
	return errors.Join(unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, limit), unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_SNDTIMEO, limit))
}

func (p *pair) join(listener int, client lab.NodeStatus, vip netip.Addr) error {
	err := client.Enter(func() (err error) {
		if p.client, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
		dial := func() error { return unix.Connect(p.client, &unix.SockaddrInet4{Addr: vip.As4(), Port: Port}) }
		return errors.Join(patient(p.client), despiteSignals(dial))
	})
	if err != nil {
		return err
	}
	return despiteSignals(func() (err error) { p.server, _, err = unix.Accept4(listener, unix.SOCK_CLOEXEC); return err })
}

// despiteSignals repeats a call on a patient socket, which the kernel does not restart.
func despiteSignals(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func readFull(fd int, message []byte) error {
	for got := 0; got < len(message); {
		var n int
		if err := despiteSignals(func() (err error) { n, err = unix.Read(fd, message[got:]); return err }); err != nil || n == 0 {
			return fmt.Errorf("read %d bytes of a message: %w", got, cmp.Or(err, io.ErrUnexpectedEOF))
		}
		got += n
	}
	return nil
}

// fanOut must have its thread to itself. The clients read between its passes, which alone are timed.
func fanOut(pairs []pair, message []byte) (time.Duration, error) {
	var used time.Duration
	for range rounds {
		time.Sleep(interval)
		used -= threadTime()
		for _, p := range pairs {
			if n, err := unix.Write(p.server, message); n != len(message) {
				return 0, fmt.Errorf("wrote %d bytes of a message: %w", n, err)
			}
		}
		used += threadTime()
		for _, p := range pairs {
			if err := readFull(p.client, message); err != nil {
				return 0, err
			}
		}
	}
	return used / time.Duration(rounds*len(pairs)), nil
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // cannot fail for this clock
	return time.Duration(t.Nano())
}
