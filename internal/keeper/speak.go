//go:build linux

package keeper

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	wl "github.com/tidewater/relay/internal/workerlink"
)

const relinkPause = time.Second

// speak is a retiring worker that serves nobody. It keeps the rules of docs/reference/worker-protocol.md.
func (l *listener) speak(ctx context.Context) {
	turn := &l.turn
	var link *wl.Link // under turn, as l is from here on
	ctx, stop := context.WithCancel(ctx)
	var sweeping sync.WaitGroup
	defer sweeping.Wait()
	defer stop()
	if l.table != nil {
		sweeping.Add(1)
		go func() { defer sweeping.Done(); l.tendShelf(ctx) }()
	}
	sweeping.Add(1)
	go func() {
		defer sweeping.Done()
		for rest(ctx, l.maxIdle) {
			turn.Lock()
			if l.dropIdle(link); len(l.sockets) == 0 {
				stop()
			}
			turn.Unlock()
		}
	}()

	for pause := time.Duration(0); rest(ctx, pause); pause = relinkPause {
		ours, theirs, err := socketPair()
		if err != nil {
			continue
		}
		l.Join(theirs)
		next := wl.New(ours)
		keepOpen := context.AfterFunc(ctx, func() { _ = next.Close() })
		turn.Lock()
		link = next
		l.greet(link)
		for err == nil && len(l.sockets) > 0 {
			turn.Unlock()
			m, fd, failure := next.Receive()
			turn.Lock()
			if err = failure; err == nil {
				l.answer(link, m, fd)
			}
		}
		turn.Unlock()
		keepOpen()
		if _ = next.Close(); err == nil {
			return
		}
	}
}

func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func socketPair() (a, b *net.UnixConn, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	var ends [2]*net.UnixConn
	for i, fd := range fds {
		file := os.NewFile(uintptr(fd), "keeper")
		c, failure := net.FileConn(file)
		ends[i], _ = c.(*net.UnixConn)
		err = errors.Join(err, failure, file.Close())
	}
	for _, end := range ends {
		if err != nil && end != nil {
			_ = end.Close()
		}
	}
	return ends[0], ends[1], err
}

// A failure to send ends the link, and the next greeting makes up for it.
func (l *listener) greet(link *wl.Link) {
	_ = link.Send(&wl.Message{Body: &wl.Message_Hello{Hello: l.keep.GetHello()}}, wl.NoFD)
	for _, s := range l.sockets {
		_ = link.Send(&wl.Message{Body: &wl.Message_Opened{Opened: s.Opened}}, wl.NoFD)
	}
	for cookie, s := range l.sockets {
		if s.suspended {
			_ = link.Show(&wl.Message{Body: &wl.Message_Suspended{Suspended: &wl.Suspended{Handoff: s.Handoff, Socket: cookie, Ticket: s.Ticket}}}, s.fd)
		}
	}
	_ = link.Send(&wl.Message{Body: &wl.Message_Ready{Ready: &wl.Ready{}}}, wl.NoFD)
	_ = link.Send(&wl.Message{Body: &wl.Message_Retire{Retire: &wl.Retire{}}}, wl.NoFD)
}

func (l *listener) answer(link *wl.Link, m *wl.Message, fd int) {
	if fd != wl.NoFD {
		wl.CloseDescriptor(fd) // a worker that is not listening is offered nothing
	}
	switch body := m.GetBody().(type) {
	case *wl.Message_Yield:
		handoff, cookie := body.Yield.GetHandoff(), body.Yield.GetSocket()
		if s := l.sockets[cookie]; s != nil && !s.suspended {
			s.Handoff, s.suspended = handoff, true
			l.record(s, s.row())
			_ = link.Send(&wl.Message{Body: &wl.Message_Yielded{Yielded: &wl.Yielded{Handoff: handoff, Socket: cookie, Cargo: s.Cargo}}}, s.fd)
		} else {
			declined := &wl.Declined{Handoff: handoff, Socket: cookie, Reason: "its worker has exited, and the agent has lent it or does not keep it"}
			_ = link.Send(&wl.Message{Body: &wl.Message_Declined{Declined: declined}}, wl.NoFD)
		}
	case *wl.Message_Resume:
		if s := l.sockets[body.Resume.GetSocket()]; s != nil && s.Handoff == body.Resume.GetHandoff() {
			s.suspended, s.Ticket, s.Opened.Epoch = false, nil, max(s.Opened.Epoch, body.Resume.GetEpoch())
			l.record(s, s.row())
			s.resetIfCutShort() // a socket that was rebuilt may have only its listener's options
		}
	case *wl.Message_Release:
		if s := l.sockets[body.Release.GetSocket()]; s != nil && s.Handoff == body.Release.GetHandoff() {
			l.drop(body.Release.GetSocket())
		}
	}
}

// resetIfCutShort keeps a close from passing off part of the stream as the whole.
func (s *socket) resetIfCutShort() {
	if len(s.Cargo.GetUnflushed()) > 0 {
		_ = unix.SetsockoptLinger(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
}

// dropIdle closes the connections that have no input to lose.
func (l *listener) dropIdle(link *wl.Link) {
	for cookie, s := range l.sockets {
		if s.suspended || len(s.Cargo.GetUnread()) > 0 {
			continue
		}
		if queued, err := unix.IoctlGetInt(s.fd, unix.SIOCINQ); err != nil || queued == 0 {
			if l.drop(cookie); link != nil {
				_ = link.Send(&wl.Message{Body: &wl.Message_Closed{Closed: &wl.Closed{Socket: cookie}}}, wl.NoFD)
			}
		}
	}
}
