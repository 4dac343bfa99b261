package loopback

import (
	"encoding/binary"
	"syscall"

	"golang.org/x/sys/unix"
)

// Alias returns the note that root has put on this network namespace's loopback link, with "ip link set lo alias".
// It is empty if there is none, or the kernel will not say.
func Alias() string {
	dump, _ := syscall.NetlinkRIB(unix.RTM_GETLINK, unix.AF_UNSPEC) // sysfs may be another namespace's
	links, _ := syscall.ParseNetlinkMessage(dump)
	for _, link := range links {
		if link.Header.Type != unix.RTM_NEWLINK || binary.NativeEndian.Uint32(link.Data[4:]) != device {
			continue
		}
		attrs, _ := syscall.ParseNetlinkRouteAttr(&link)
		for _, attr := range attrs {
			if attr.Attr.Type == unix.IFLA_IFALIAS {
				return unix.ByteSliceToString(attr.Value)
			}
		}
	}
	return ""
}
