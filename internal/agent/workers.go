package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/handoff"
	"github.com/tidewater/relay/internal/workerlink"
)

// listenForWorkers may replace an old socket, since only one agent at a time
// can have opened the gate.
func listenForWorkers(path string) (*net.UnixListener, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	ln, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return nil, err
	}
	return ln, os.Chmod(path, 0o666)
}

func (a *agent) serveWorkers(ctx context.Context, ln *net.UnixListener) error {
	defer context.AfterFunc(ctx, func() { ln.Close() })()
	var links sync.WaitGroup
	defer links.Wait()
	for id := handoff.WorkerID(1); ; id++ {
		conn, err := ln.AcceptUnix()
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			a.counters.add(refusedLinks, 1)
			a.Log.Warn("could not accept a worker", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		links.Go(func() { a.serveWorker(ctx, id, conn) })
	}
}

func (a *agent) serveWorker(ctx context.Context, id handoff.WorkerID, conn *net.UnixConn) {
	w := &worker{id: id, link: workerlink.New(conn)}
	defer w.link.Close()
	defer context.AfterFunc(ctx, func() { w.link.Close() })()

	joined, err := greet(w, conn)
	if err == nil {
		l := a.loop
		l.do(func() { l.workers[id] = w; l.step(joined) })
		defer l.do(func() { l.forgetWorker(id) })
		for err == nil {
			err = l.hear(w)
		}
	}
	if ctx.Err() == nil && !errors.Is(err, io.EOF) {
		a.counters.add(dropLinks, 1)
		a.Log.Warn("dropped a worker's link", "pid", joined.Process, "port", joined.Port, "error", err)
		w.reject(err)
	}
}

func greet(w *worker, conn *net.UnixConn) (handoff.Joined, error) {
	m, fd, err := w.link.Receive()
	if err != nil {
		return handoff.Joined{}, err
	}
	(&socket{fd: fd}).close()
	hello := m.GetHello()
	switch {
	case hello == nil:
		return handoff.Joined{}, errors.New("the first message must be Hello")
	case hello.Version != workerlink.Version:
		return handoff.Joined{}, fmt.Errorf("the worker speaks version %d, and the agent %d", hello.Version, workerlink.Version)
	case hello.Port == 0 || hello.Port > math.MaxUint16:
		return handoff.Joined{}, fmt.Errorf("%d is not a port", hello.Port)
	}
	peer, err := credentials(conn)
	if err != nil {
		return handoff.Joined{}, err
	}
	return handoff.Joined{Worker: w.id, Process: int(peer.Pid), Port: uint16(hello.Port), Capacity: int(hello.Capacity)}, nil
}

func credentials(conn *net.UnixConn) (peer *unix.Ucred, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(fd uintptr) {
		peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	return peer, errors.Join(controlErr, err)
}

func (l *loop) forgetWorker(id handoff.WorkerID) {
	delete(l.workers, id)
	for loan, s := range l.parked {
		if loan.Worker == id {
			s.close()
			delete(l.parked, loan)
		}
	}
	l.step(handoff.Left{Worker: id})
}
