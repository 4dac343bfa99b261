//go:build linux

package poll

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Poller tells a listener's parked connections of input. It is an epoll of its own, so
// that one goroutine waits for them all. The runtime watches only a bell, which is a second
// epoll that rings once each time it is set. So input wakes no thread while it gathers.
type Poller struct {
	fd     int
	bell   *os.File
	gather time.Duration
}

// irregular are the events after which a short read may leave something to be read.
const irregular = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR | unix.EPOLLPRI

// When input comes for a crowd of connections at once, the poller lets more gather
// before it looks again. Waking threads for each costs more than serving it.
const (
	crowd          = 2
	leastGathering = time.Millisecond
)

// processStart is what every poller counts its pauses from, so that one wake-up ends them all.
var processStart = time.Now()

// New returns a Poller that lets input gather for so long: see relay.ListenConfig.Gather.
func New(gather time.Duration) (*Poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(fd))
	}
	if err := unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT}); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), unix.Close(fd), unix.Close(bell))
	}
	_ = unix.SetNonblock(bell, true) // which has the runtime poll it
	return &Poller{fd, os.NewFile(uintptr(bell), "epoll"), max(gather, leastGathering)}, nil
}

// Close waits for Run to let go.
func (p *Poller) Close() {
	if p.bell.Close() == nil {
		_ = unix.Close(p.fd)
	}
}

// Watch has Run report the input of fd under cookie.
func (p *Poller) Watch(fd int, cookie uint64) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET | irregular, Fd: int32(cookie), Pad: int32(cookie >> 32)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &event))
}

// Forget is needed because a socket that goes to another worker of this host stays
// open, and Linux limits how many nested epolls may watch one.
func (p *Poller) Forget(fd int) {
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.fd), unix.EPOLL_CTL_DEL, uintptr(fd), 0, 0, 0)
}

// Run returns when the Poller is closed. Input is irregular if it has an end, an error or an urgent byte.
func (p *Poller) Run(notify func(cookie uint64, irregular bool)) {
	events := make([]unix.EpollEvent, 256)
	raw, _ := p.bell.SyscallConn() // fails only for a nil file
	_ = raw.Read(func(bell uintptr) bool {
		readyEvents(int(bell), events)
		for {
			n := readyEvents(p.fd, events)
			for _, e := range events[:n] {
				notify(uint64(uint32(e.Fd))|uint64(e.Pad)<<32, e.Events&irregular != 0)
			}
			if n == len(events) {
				continue
			} else if n == 0 || n < crowd && p.gather == leastGathering {
				p.set(bell)
				return false
			}
			pause := p.gather
			if n < crowd { // a lone client may be waiting for each answer before it asks again
				pause /= 2
			}
			time.Sleep(pause - time.Since(processStart)%pause)
		}
	})
}

// set has the bell ring at the next input, or at once if there is some.
func (p *Poller) set(bell uintptr) {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, bell, unix.EPOLL_CTL_MOD, uintptr(p.fd), uintptr(unsafe.Pointer(&event)), 0, 0)
}

func readyEvents(epoll int, events []unix.EpollEvent) int {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if errno == 0 {
			return int(n)
		} else if errno != unix.EINTR {
			return 0
		}
	}
}
