//go:build !linux

package pass

import "net"

func traffic(net.Conn) uint64 { return 0 }
