//go:build !linux

package nolinger

// Run calls a function that closes something. No descriptors are passed on this system.
func Run(closing func()) { closing() }

// Close is never given any.
func Close(...int) {}
