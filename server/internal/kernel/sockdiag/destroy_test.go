package sockdiag_test

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// holdLock keeps a socket's lock, by sending from a page that nobody supplies.
func (h *host) holdLock(c net.Conn) (release func()) {
	const api, register, missing = 0xc018aa3f, 0xc020aa00, 1 // of linux/userfaultfd.h
	faults, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		h.Skip("no userfaultfd: ", errno)
	}
	page, err := unix.Mmap(-1, 0, unix.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	h.must(err)
	ioctl := func(request uintptr, arg [4]uint64) {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, faults, request, uintptr(unsafe.Pointer(&arg))); errno != 0 {
			h.Fatal(errno)
		}
	}
	ioctl(api, [4]uint64{0xaa})
	ioctl(register, [4]uint64{uint64(uintptr(unsafe.Pointer(&page[0]))), uint64(len(page)), missing})
	var writer sync.WaitGroup
	writer.Go(func() { _, _ = c.Write(page); _ = unix.Munmap(page) })
	for err = unix.EINTR; err == unix.EINTR; { //nolint:errorlint // it is a bare errno
		_, err = unix.Read(int(faults), make([]byte, 32))
	}
	h.must(err)
	return sync.OnceFunc(func() { unix.Close(int(faults)); writer.Wait() })
}

// Until Linux 6.9, one mutex covers every request of sock_diag on the host, whoever makes it.
func diagTakesTurns() bool {
	var system unix.Utsname
	var major, minor int
	_ = unix.Uname(&system) // a release that cannot be read counts as new
	_, _ = fmt.Sscanf(string(system.Release[:]), "%d.%d", &major, &minor)
	return major == 6 && minor < 9
}

func TestASocketWhoseLockIsHeldHoldsUpOnlyItsOwnDestruction(t *testing.T) {
	inEachFamily(t, func(h *host) {
		client, addr := h.dial()
		release := h.holdLock(client)
		defer release()
		victim, err := h.diag.Pick(addr, h.service)
		h.must(err)
		destroyed := make(chan error, 1)
		go func() { destroyed <- h.ns.Enter(victim.Destroy) }()

		fail, patience := h.Errorf, time.Minute
		if diagTakesTurns() {
			fail, patience = testkit.KnownBug(h, "S7b").Errorf, time.Second
		}
		for begun, held := time.Now(), false; !held && (diagTakesTurns() || time.Since(begun) < 200*time.Millisecond); {
			timer := time.AfterFunc(patience, release)
			_, err := h.diag.Lookup(h.service, addr)
			h.must(err)
			if held = !timer.Stop(); held {
				fail("a lookup of another socket waited for it")
			}
		}
		release()
		h.must(<-destroyed)
		if state, err := h.diag.Lookup(addr, h.service); state != sockdiag.None {
			h.Errorf("it is still %v, %v", state, err)
		}
	})
}
