//go:build !linux

package hold

import "net"

// delivered cannot ask the kernel here, so it has that go on sending after Close.
func delivered(c *net.TCPConn) (bool, error) {
	_ = c.SetLinger(-1)
	return true, nil
}

func unacknowledged(*net.TCPConn) int { return 0 }
