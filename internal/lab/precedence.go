package lab

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel has one lock for the links of all namespaces, RTNL, and holds it
// through an RCU grace period for each eBPF program that is attached or released.
// Labs that come and go can so add seconds to a node's power cycle in another,
// and with it to that fleet's outage. They are in no hurry, so they give way.
const (
	betweenFaults = 20 * time.Millisecond // a kill and its restart are two commands
	mostDelay     = 5 * time.Second
)

// takePrecedence holds back other labs until release is called.
func takePrecedence(ctx context.Context) (release func(), err error) {
	return lockDir(ctx, stateRoot, unix.LOCK_SH)
}

// giveWay waits a while for a lull in the host's power cycles.
func giveWay(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, mostDelay)
	defer cancel()
	for lulls := 0; lulls < 2 && ctx.Err() == nil; time.Sleep(betweenFaults) {
		probe, giveUp := context.WithCancel(ctx)
		giveUp() // so that it tries only once
		if release, err := lockDir(probe, stateRoot, unix.LOCK_EX); err == nil {
			release()
			lulls++
		} else {
			lulls = 0
		}
	}
}
