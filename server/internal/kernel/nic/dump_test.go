package nic

import (
	"testing"

	"github.com/vishvananda/netlink"
)

func TestAnInterruptedDumpIsTakenAgain(t *testing.T) {
	var listed []int
	all, err := Whole(func() ([]int, error) {
		if listed = append(listed, 0); len(listed) < 3 {
			return listed, netlink.ErrDumpInterrupted
		}
		return listed, nil
	})
	if err != nil || len(all) != 3 {
		t.Errorf("it has %d of 3: %v", len(all), err)
	}
}
