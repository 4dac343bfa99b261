package agent_test

import (
	"sync/atomic"
	"syscall"
	"testing"
)

func TestASocketThatTheKernelRefusesToWakeIsTriedAgain(t *testing.T) {
	f, conns := startUnhurried(t, 2)
	var tries atomic.Int32
	f.Gateways[1].BeforeWaking(func() error {
		if tries.Add(1) <= int32(len(conns))+1 {
			return syscall.ENOMEM
		}
		return nil
	})
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, f.Gateways[1], conns)
}
