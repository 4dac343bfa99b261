//go:build !linux

package hold

func (wire) acknowledged() uint64 { return 0 }
