package sockdiag

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// replay stands in for a kernel. datagrams gives the cookies in each datagram of its nth dump of IPv4.
func replay(t *testing.T, datagrams func(n uint32) [][]uint32) *Conn {
	message := func(kind int, body any) []byte {
		m := nl.NewNetlinkRequest(kind, 0)
		data, _ := binary.Append(nil, binary.NativeEndian, body) // it has a fixed size
		m.AddRawData(data)
		return m.Serialize()
	}
	answer := func(kernel *os.File, n uint32) {
		for asked := make([]byte, 1024); ; n += uint32(len(datagramSizes)) {
			if _, err := kernel.Read(asked); err != nil {
				return
			}
			if asked[unix.NLMSG_HDRLEN] == unix.AF_INET {
				for _, cookies := range datagrams(n) {
					var datagram []byte
					for _, cookie := range cookies {
						socket := description{Family: unix.AF_INET, State: unix.BPF_TCP_ESTABLISHED, ID: socketID{Cookie: [2]uint32{cookie}}}
						datagram = append(datagram, message(unix.SOCK_DIAG_BY_FAMILY, socket)...)
					}
					_, _ = kernel.Write(datagram)
				}
			}
			_, _ = kernel.Write(message(unix.NLMSG_DONE, int32(0)))
		}
	}
	c := new(Conn)
	for i := range c.listers {
		fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
		if err != nil {
			t.Fatal(err)
		}
		lister, kernel := os.NewFile(uintptr(fds[0]), "lister"), os.NewFile(uintptr(fds[1]), "kernel")
		t.Cleanup(func() { _, _ = lister.Close(), kernel.Close() })
		c.listers[i] = lister
		go answer(kernel, uint32(i))
	}
	return c
}

// skipping has sockets 1 and 2 last. In so many dumps another is first in their chain, and closes at the seam, so the kernel passes over 1.
func skipping(dumps uint32) func(uint32) [][]uint32 {
	return func(n uint32) [][]uint32 {
		if n < dumps {
			return [][]uint32{{3 + n}, {2}}
		}
		return [][]uint32{{1, 2}}
	}
}

func TestAListHasASocketThatManyDumpsSkip(t *testing.T) {
	for _, dumps := range []uint32{4, maxDumps - 1} {
		if listed, err := replay(t, skipping(dumps)).List(); err != nil || len(listed) != int(dumps)+2 {
			t.Errorf("it has %d of %d: %v", len(listed), dumps+2, err)
		}
	}
}

func TestAListThatEveryDumpMayHaveSkippedIsAnError(t *testing.T) {
	if listed, err := replay(t, skipping(maxDumps)).List(); !errors.Is(err, errNotWhole) {
		t.Errorf("it has %d sockets: %v", len(listed), err)
	}
}

func TestSeamsThatNoSizeMovesFailNoList(t *testing.T) {
	var page []uint32
	for cookie := range uint32(min(os.Getpagesize(), 8<<10)/(unix.NLMSG_HDRLEN+binary.Size(description{})) - 5) {
		page = append(page, 100+cookie)
	}
	for name, datagrams := range map[string]func(uint32) [][]uint32{
		"a quiet table, a page at a time":  func(uint32) [][]uint32 { return [][]uint32{page, {1}} },
		"a busy one that is a page in all": func(n uint32) [][]uint32 { return [][]uint32{append(slices.Clip(page), n+1)} },
	} {
		if listed, err := replay(t, datagrams).List(); err != nil || len(listed) <= len(page) {
			t.Errorf("%s: it has %d sockets: %v", name, len(listed), err)
		}
	}
}
