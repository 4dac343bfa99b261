// Package socklock keeps a socket's lock, as a hostile worker could.
package socklock

import (
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Hold has send write a page that nobody supplies, and returns once that is waiting in the kernel.
func Hold(t testing.TB, send func(page []byte)) (release func()) {
	const api, register, missing = 0xc018aa3f, 0xc020aa00, 1 // of linux/userfaultfd.h
	faults, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		t.Skip("no userfaultfd: ", errno)
	}
	page, err := unix.Mmap(-1, 0, unix.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	ioctl := func(request uintptr, arg [4]uint64) {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, faults, request, uintptr(unsafe.Pointer(&arg))); errno != 0 {
			t.Fatal(errno)
		}
	}
	ioctl(api, [4]uint64{0xaa})
	ioctl(register, [4]uint64{uint64(uintptr(unsafe.Pointer(&page[0]))), uint64(len(page)), missing})
	var writer sync.WaitGroup
	writer.Go(func() { send(page); _ = unix.Munmap(page) })
	for err = unix.EINTR; err == unix.EINTR; { //nolint:errorlint // it is a bare errno
		_, err = unix.Read(int(faults), make([]byte, 32))
	}
	if err != nil {
		t.Fatal(err)
	}
	return sync.OnceFunc(func() { unix.Close(int(faults)); writer.Wait() })
}
