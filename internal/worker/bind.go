//go:build linux

package worker

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/poll"
	"github.com/tidewater/relay/internal/workerlink"
)

// synAckRepeats lets a half-open connection outlast a gateway's absence, since its client may already
// be connected. Linux's 5 are over after 31 s. These go on at 63 s and 127 s, and give up at 247 s.
const synAckRepeats = 7

var growDescriptorTable = sync.OnceFunc(workerlink.GrowDescriptorTable)

// Listen opens the listening socket. Nothing is accepted until the first Accept.
func (c Config) Listen(network, address string) (*Listener, error) {
	growDescriptorTable()

	plain := net.ListenConfig{Control: c.setOptions}
	plain.SetMultipathTCP(false) // repair mode cannot move MPTCP
	ln, err := plain.Listen(context.Background(), network, address)
	if err != nil {
		return nil, err
	}
	defer ln.Close()
	// Only as a file does a listening socket let us call accept ourselves.
	file, err := ln.(*net.TCPListener).File()
	if err != nil {
		return nil, err
	}
	forgetChoice(file)
	addr := ln.Addr().(*net.TCPAddr)
	beacon, err := workerlink.NewBeacon(addr.Port)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	poller, err := poll.New(c.Gather)
	if err != nil {
		return nil, errors.Join(err, file.Close(), beacon.Close())
	}
	l := newListener(c, file, addr, beacon, poller)
	l.resets = resetsOnClose(file)
	return l, nil
}

// forgetChoice removes the agent's program, which shares a port's clients among the listeners
// that it knew of. Otherwise this one would get none for as long as there is no agent.
func forgetChoice(listening *os.File) {
	raw, _ := listening.SyscallConn() // fails only for a nil file
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_REUSEPORT_BPF, 0) })
}

// setOptions sets up the listening socket. Accepted sockets inherit from it.
func (c Config) setOptions(network, address string, raw syscall.RawConn) error {
	var failed error
	err := raw.Control(func(fd uintptr) {
		set := func(level, option, value int) {
			failed = cmp.Or(failed, unix.SetsockoptInt(int(fd), level, option, value))
		}
		set(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		set(unix.IPPROTO_TCP, unix.TCP_SYNCNT, synAckRepeats)
		c.tune(set)
	})
	if err == nil && c.Control != nil {
		err = c.Control(network, address, raw)
	}
	return errors.Join(err, os.NewSyscallError("setsockopt", failed))
}

// tune sets the options that every connection has.
func (c Config) tune(set func(level, option, value int)) {
	set(unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	if c.KeepAlive > 0 {
		seconds := int((c.KeepAlive + time.Second - 1) / time.Second)
		set(unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
		set(unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, seconds)
		set(unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, seconds)
	}
}
