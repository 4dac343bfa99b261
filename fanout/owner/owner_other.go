//go:build !linux

package owner

import (
	"errors"
	"net"
)

// Check takes all of loopback for one user's here, where nothing moves and programs are only developed.
func Check(conn net.Conn) error {
	if far, ok := conn.RemoteAddr().(*net.TCPAddr); !ok || !far.IP.IsLoopback() {
		return errors.New("it is not on loopback")
	}
	return nil
}
