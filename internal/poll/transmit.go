//go:build linux

package poll

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// quickSize is the most that a system call may copy without the scheduler knowing.
const quickSize = 64 << 10

// Recv reads what the kernel has now. It checks an EAGAIN, because Linux also says that at an urgent byte if a
// signal is pending. The poller would never report the data behind it again.
func Recv(fd int, p []byte) (int, error) {
	for {
		n, err := transmit(unix.SYS_RECVFROM, fd, p)
		if err != unix.EAGAIN { //nolint:errorlint // a bare errno, on the hot path
			return n, err
		}
		switch {
		case Readable(fd):
		case atUrgentByte(fd): // less than SO_RCVLOWAT may be behind it
			return recvUndisturbed(fd, p)
		default:
			return n, err
		}
	}
}

// Readable reports whether there is input.
func Readable(fd int) bool { return ready(fd, unix.POLLIN) }

// Writable reports whether there is room for output. If not, the kernel tells the socket's pollers when there is.
func Writable(fd int) bool { return ready(fd, unix.POLLOUT) }

func ready(fd int, event int16) bool {
	poll, now := unix.PollFd{Fd: int32(fd), Events: event}, unix.Timespec{}
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&now)), 0, 0, 0)
	return poll.Revents&event != 0
}

// atUrgentByte, unlike POLLPRI, also holds once the application has taken that byte.
func atUrgentByte(fd int) bool {
	var at int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCATMARK, uintptr(unsafe.Pointer(&at)))
	return at != 0
}

// recvUndisturbed reads with every signal blocked.
func recvUndisturbed(fd int, p []byte) (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	for i := range all.Val {
		all.Val[i] = ^all.Val[i]
	}
	if unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before) == nil {
		defer unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) //nolint:errcheck // it has just worked
	}
	return transmit(unix.SYS_RECVFROM, fd, p)
}

// Send writes what the kernel has room for.
func Send(fd int, p []byte) (int, error) { return transmit(unix.SYS_SENDTO, fd, p) }

// transmit makes a call that cannot block. If told of it, the scheduler would
// take a send that lasts over 20 µs for blocked, and wake another thread, which
// costs more than the send.
func transmit(call uintptr, fd int, p []byte) (int, error) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	var n uintptr
	var errno unix.Errno
	if data := unsafe.Pointer(unsafe.SliceData(p)); len(p) <= quickSize {
		n, _, errno = unix.RawSyscall6(call, uintptr(fd), uintptr(data), uintptr(len(p)), flags, 0, 0)
	} else {
		n, _, errno = unix.Syscall6(call, uintptr(fd), uintptr(data), uintptr(len(p)), flags, 0, 0)
	}
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
