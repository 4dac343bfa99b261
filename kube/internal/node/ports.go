package node

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/kube/internal/plan"
)

// withoutTaken sets aside the listeners whose ports the node's own programs have, as sshd has 22.
// The controller cannot see those, and relay-edge opens all of its ports or none.
func withoutTaken(listeners []plan.Listener) (free, taken []plan.Listener) {
	for _, l := range listeners {
		if isTaken(l.Listen.Port()) {
			taken = append(taken, l)
		} else {
			free = append(free, l)
		}
	}
	return free, taken
}

// isTaken reports whether something listens on that port of every address. It tries an address that nobody names,
// since at a VIP it would meet the edge's own sockets, and it does not listen, so that two pods may ask at once.
func isTaken(port uint16) bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) == nil &&
		errors.Is(unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 82, 76, 89}, Port: int(port)}), unix.EADDRINUSE)
}
