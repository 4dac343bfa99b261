package relay

// IsWriting reports whether a Write is waiting.
func IsWriting(c Conn) bool {
	return c.(*conn).socket.is(func(s *socket) bool { return len(s.writing) > 0 })
}
