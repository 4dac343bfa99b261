package nic

import (
	"errors"

	"github.com/vishvananda/netlink"
)

// Whole lists again while a change, such as a container's start, has interrupted the kernel's dump.
func Whole[T any](list func() ([]T, error)) ([]T, error) {
	all, err := list()
	for try := 0; try < 100 && errors.Is(err, netlink.ErrDumpInterrupted); try++ {
		all, err = list()
	}
	return all, err
}
