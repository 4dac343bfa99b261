//go:build drop

package repair

// forget leaves only what a plain restore carries, for the build that the
// bench compares Relay with.
// Use it for nothing else, since a connection must then learn its path again. No gain was measured for this part alone. See
// journal/decisions/hold-versus-drop.md.
func (s *Snapshot) forget() {
	s.Path = Path{CongestionControl: s.Path.CongestionControl}
	s.Send.Overdue = false
}
