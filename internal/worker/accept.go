//go:build linux

package worker

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/poll"
)

const (
	// maxQueue is how far accepting runs ahead of the application. A connection
	// can only move once it has left the kernel's queue and has a descriptor.
	maxQueue = 4096
	// acceptPause is the wait after running out of descriptors or memory.
	acceptPause = 20 * time.Millisecond
)

var errFull = errors.New("the worker holds all the connections that it can")

// acceptClients runs until stopAccepting, and then retires the listener.
func (l *Listener) acceptClients() {
	raw, _ := l.file.SyscallConn() // fails only for a nil file
	for failing := false; l.awaitRoom(); {
		var err error
		waitErr := raw.Read(func(fd uintptr) bool {
			err = l.acceptOne(int(fd))
			return !errors.Is(err, unix.EAGAIN)
		})
		if errors.Is(waitErr, os.ErrDeadlineExceeded) {
			break
		}
		if err = errors.Join(err, waitErr); err != nil {
			if !failing {
				l.config.Logger.Warn("relay: cannot accept clients for now", "error", err)
			}
			time.Sleep(acceptPause)
		}
		failing = err != nil
	}
	// Closing the socket would reset what the kernel has queued on it.
	_ = raw.Control(func(fd uintptr) {
		l.emptyQueue(int(fd))
		// A duplicate may be on its way to an agent that is not reading.
		_ = unix.Shutdown(int(fd), unix.SHUT_RD)
	})
	_ = l.file.Close()

	l.mu.Lock()
	close(l.listenClosed)
	l.retireLocked()
	l.mu.Unlock()
	l.descriptorClosed()
}

// emptyQueue accepts what the kernel has queued. A process that is full has its sockets sent away first, to make room.
func (l *Listener) emptyQueue(fd int) {
	for {
		err := l.acceptOne(fd)
		if err == nil {
			continue
		}
		if full := errors.Is(err, errFull) || errors.Is(err, unix.EMFILE); !full || !poll.Readable(fd) || !l.askForRoom() {
			return
		}
		_ = unix.Listen(fd, 0) // no more clients join the queue
		time.Sleep(acceptPause)
	}
}

// askForRoom reports whether that is worth waiting for.
func (l *Listener) askForRoom() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isClosed() || l.patience.Err() != nil {
		return false
	}
	l.retireLocked()
	return true
}

func (l *Listener) retireLocked() {
	if !l.retired {
		l.retired = true
		l.sendLocked(retireMessage())
	}
}

// stopAccepting returns once the listening socket is closed. Until patience ends, that waits for room for the clients that it has queued.
func (l *Listener) stopAccepting(patience context.Context) {
	l.mu.Lock()
	l.patience = patience
	l.mu.Unlock()
	l.advance(stopping)
	_ = l.file.SetReadDeadline(longAgo)
	l.Start()
	for {
		select {
		case <-l.listenClosed:
			return
		case <-time.After(announceInterval):
			l.announceDrain()
		}
	}
}

// awaitRoom waits for room in the queue, and reports whether to go on.
func (l *Listener) awaitRoom() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.queue.Len() >= maxQueue && l.phase == listening {
		l.changed.Wait()
	}
	return l.phase == listening
}

func (l *Listener) acceptOne(from int) error {
	if !hasRoomFor(l.place()) {
		return errFull
	}
	l.spares.refill()
	l.acceptTurn.Lock()
	defer l.acceptTurn.Unlock()
	fd, client, err := unix.Accept4(from, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
	if errors.Is(err, unix.ECONNABORTED) || errors.Is(err, unix.EINTR) {
		return nil
	}
	if err != nil {
		return os.NewSyscallError("accept4", err)
	}
	cookie, cookieErr := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE)
	service, nameErr := unix.Getsockname(fd)
	if err := errors.Join(cookieErr, nameErr); err != nil {
		_ = unix.Close(fd)
		return err
	}
	s := newSocket(l, fd, cookie, addrPort(client), addrPort(service))
	s.state = queued // which the agent may hear of before rest has found it a place

	s.mu.Lock()
	defer s.mu.Unlock()
	l.mu.Lock()
	l.addLocked(s)
	l.sendLocked(openedMessage(s))
	l.mu.Unlock()
	s.rest()
	return nil
}

func addrPort(sa unix.Sockaddr) netip.AddrPort {
	switch sa := sa.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(sa.Addr), uint16(sa.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(sa.Addr).Unmap(), uint16(sa.Port))
	}
	return netip.AddrPort{}
}
