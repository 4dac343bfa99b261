//go:build !linux

package reach

import "syscall"

func holdLastAck(_, _ string, _ syscall.RawConn) error { return nil }
