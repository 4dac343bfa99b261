//go:build !linux

package pass

import (
	"net"
	"time"
)

func traffic(net.Conn) uint64 { return 0 }

func silence(net.Conn) (ofAll, ofData time.Duration) { return 0, 0 }
