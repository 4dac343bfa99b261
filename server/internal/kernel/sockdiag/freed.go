package sockdiag

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// A Watcher hears of the TCP sockets that the kernel frees. While there is one, each close on the host costs a little more.
type Watcher struct {
	socket *nl.NetlinkSocket
	done   chan struct{}
}

// WatchFreed calls visit with each one's SO_COOKIE, from a goroutine of its own. It calls missed after each time that it has fallen so far behind as to miss some.
func WatchFreed(visit func(cookie uint64), missed func()) (*Watcher, error) {
	socket, err := nl.Subscribe(unix.NETLINK_SOCK_DIAG, unix.SKNLGRP_INET_TCP_DESTROY, unix.SKNLGRP_INET6_TCP_DESTROY)
	if err != nil {
		return nil, fmt.Errorf("watching for closed sockets: %w", err)
	}
	_ = socket.SetReceiveBufferSize(32<<20, true) // a server that ends closes all of its sockets at once
	w := &Watcher{socket, make(chan struct{})}
	go w.run(visit, missed)
	return w, nil
}

func (w *Watcher) run(visit func(cookie uint64), missed func()) {
	defer close(w.done)
	for {
		messages, from, err := w.socket.Receive()
		if err != nil {
			if missed(); !errors.Is(err, unix.ENOBUFS) {
				return
			}
		}
		for _, m := range messages {
			if r, err := parseReply(m.Data); err == nil && from.Pid == nl.PidKernel {
				visit(r.soCookie())
			}
		}
	}
}

// Unfreed returns the SO_COOKIE of each socket that is still connected, so that a running [Watcher] has yet to hear of it. It may miss a few.
func (c *Conn) Unfreed() (cookies []uint64, _ error) {
	c.listing.Lock()
	defer c.listing.Unlock()
	l := listing{indexes: map[uint64]int32{}}
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		if err := l.dump(c.listers[0], datagramSizes[0], newRequest(family), func() {}); err != nil {
			return nil, fmt.Errorf("listing sockets: %w", err)
		}
	}
	for cookie, i := range l.indexes {
		if !l.seen[i].timeWait { // which outlives its socket, and keeps the cookie
			cookies = append(cookies, cookie)
		}
	}
	return cookies, nil
}

// Close returns after the last call of visit.
func (w *Watcher) Close() error {
	w.socket.Close()
	<-w.done
	return nil
}
