//go:build !linux

package backbone

// birth cannot tell a file from its copies here.
func birth(string) string { return "" }
