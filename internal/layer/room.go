package layer

import "github.com/tidewater/relay"

// CheckRoom fails if c is parked, and its backlog might not take n more bytes with all that the layers add.
// A layer writes in pieces, so it asks before the first.
func CheckRoom(c relay.Conn, n int) error {
	switch c := c.(type) {
	case Upper:
		return CheckRoom(c.NetConn(), n+n/256+256) // over twice what TLS adds
	case interface{ CheckRoom(int) error }:
		return c.CheckRoom(n)
	}
	return nil
}
