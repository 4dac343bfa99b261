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

// WatchFreed calls visit with each one's SO_COOKIE, from a goroutine of its own. It misses some if it falls far behind.
func WatchFreed(visit func(cookie uint64)) (*Watcher, error) {
	socket, err := nl.Subscribe(unix.NETLINK_SOCK_DIAG, unix.SKNLGRP_INET_TCP_DESTROY, unix.SKNLGRP_INET6_TCP_DESTROY)
	if err != nil {
		return nil, fmt.Errorf("watching for closed sockets: %w", err)
	}
	_ = socket.SetReceiveBufferSize(32<<20, true) // a server that ends closes all of its sockets at once
	w := &Watcher{socket, make(chan struct{})}
	go w.run(visit)
	return w, nil
}

func (w *Watcher) run(visit func(cookie uint64)) {
	defer close(w.done)
	for {
		messages, from, err := w.socket.Receive()
		if err != nil && !errors.Is(err, unix.ENOBUFS) {
			return
		}
		for _, m := range messages {
			if r, err := parseReply(m.Data); err == nil && from.Pid == nl.PidKernel {
				visit(r.soCookie())
			}
		}
	}
}

// Close returns after the last call of visit.
func (w *Watcher) Close() error {
	w.socket.Close()
	<-w.done
	return nil
}
