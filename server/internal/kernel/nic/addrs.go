package nic

import (
	"fmt"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The kernel has one lock on the links of all namespaces, and anything on the machine can keep it busy
// for seconds. Package net waits for that lock. Since Linux 6.9, the functions here do not.

// Addrs lists the addresses of every link.
func Addrs() (all []netlink.Addr, _ error) {
	for _, family := range []int{netlink.FAMILY_V4, netlink.FAMILY_V6} { // one list of both would take the lock
		addrs, err := Whole(func() ([]netlink.Addr, error) { return netlink.AddrList(nil, family) })
		if err != nil {
			return nil, fmt.Errorf("list the host's addresses: %w", err)
		}
		all = append(all, addrs...)
	}
	return all, nil
}

// Index returns that of a link.
func Index(link string) (int, error) {
	request, err := unix.NewIfreq(link)
	if err != nil {
		return 0, err
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	err = unix.IoctlIfreq(fd, unix.SIOCGIFINDEX, request)
	return int(request.Uint32()), err
}
