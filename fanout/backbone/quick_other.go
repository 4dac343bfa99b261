//go:build !linux || race

package backbone

import "net"

// quicken keeps the ordinary calls, from which the race detector learns that a write comes before its read.
func quicken(conn net.Conn) net.Conn { return conn }
