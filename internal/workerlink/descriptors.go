//go:build linux

package workerlink

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/nolinger"
)

// maxDescriptors stands in for limits so high that they mean "none". A table
// of this size takes 2 MiB of kernel memory.
const maxDescriptors = 1 << 18

// DescriptorLimit returns how many descriptors this process should count on.
func DescriptorLimit() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, maxDescriptors))
}

// Duplicate returns a second descriptor for fd's socket.
func Duplicate(fd int) (int, error) {
	dup, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return NoFD, fmt.Errorf("workerlink: duplicate a descriptor: %w", err)
	}
	return dup, nil
}

// GrowDescriptorTable brings the process's descriptor table to its full size.
// In a threaded process each doubling waits for an RCU grace period, which is
// better spent at start-up than with connections frozen. The table never
// shrinks, and a failure costs only that wait.
func GrowDescriptorTable() {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	if last, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, DescriptorLimit()-1); err == nil {
		_ = unix.Close(last)
	}
}

// CloseDescriptor closes one that came with a message.
func CloseDescriptor(fd int) { nolinger.Close(fd) }

// rightsSpace has room for the most descriptors that one call can bring.
var rightsSpace = unix.CmsgSpace(4 * maxRights)

func encodeRights(fds []int) []byte { return unix.UnixRights(fds...) }

// appendRights adds the descriptors that one call of recvmsg brought.
func appendRights(fds []int, control []byte, flags int) ([]int, error) {
	messages, err := unix.ParseSocketControlMessage(control)
	for i := range messages {
		if more, err := unix.ParseUnixRights(&messages[i]); err == nil {
			fds = append(fds, more...)
		}
	}
	if flags&unix.MSG_CTRUNC != 0 {
		err = fmt.Errorf("workerlink: the kernel dropped a descriptor: %w", unix.EMFILE)
	}
	return fds, err
}
