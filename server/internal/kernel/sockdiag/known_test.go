package sockdiag

import (
	"encoding/binary"
	"os"
	"testing"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
)

// replay stands in for a kernel that has one IPv4 socket in each datagram of its dump.
func replay(t *testing.T, cookies ...uint32) *os.File {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	lister, kernel := os.NewFile(uintptr(fds[0]), "lister"), os.NewFile(uintptr(fds[1]), "kernel")
	t.Cleanup(func() { _, _ = lister.Close(), kernel.Close() })
	send := func(kind int, body any) {
		m := nl.NewNetlinkRequest(kind, 0)
		data, err := binary.Append(nil, binary.NativeEndian, body)
		if m.AddRawData(data); err == nil {
			_, err = kernel.Write(m.Serialize())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, cookie := range cookies {
		send(unix.SOCK_DIAG_BY_FAMILY, description{Family: unix.AF_INET, State: unix.BPF_TCP_ESTABLISHED, ID: socketID{Cookie: [2]uint32{cookie}}})
	}
	for range 2 { // families
		send(unix.NLMSG_DONE, int32(0))
	}
	return lister
}

// Sockets 1 and 2 last. In each dump another is first in their chain, and closes at the seam, so the kernel passes over 1.
func TestAListHasASocketThatFourDumpsSkip(t *testing.T) {
	bug := testkit.KnownBug(t, "E12b")
	c := &Conn{listers: [...]*os.File{replay(t, 3, 2), replay(t, 4, 2), replay(t, 5, 2), replay(t, 6, 2)}}
	if listed, err := c.List(); err == nil && len(listed) < 6 {
		bug.Errorf("it has %d of 6, and no error, though every dump had a seam in one place", len(listed))
	}
}
