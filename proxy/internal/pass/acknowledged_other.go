//go:build !linux

package pass

func (Wire) acknowledged() uint64 { return 0 }
