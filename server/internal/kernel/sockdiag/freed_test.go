package sockdiag_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

func TestAWatcherHearsOfASocketThatIsFreed(t *testing.T) {
	netnstest.New(t).Do(func() error {
		freed := make(chan uint64, 2)
		w, err := sockdiag.WatchFreed(func(cookie uint64) { freed <- cookie }, func() {})
		if err != nil {
			return err
		}
		for _, family := range []int{unix.AF_INET, unix.AF_INET6} {
			fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
			if err != nil {
				return err
			}
			want, _ := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE)
			unix.Close(fd)
			select {
			case got := <-freed:
				if got != want {
					t.Errorf("it heard of cookie %d, want %d", got, want)
				}
			case <-time.After(time.Minute):
				t.Errorf("it heard nothing of family %d", family)
			}
		}
		return w.Close()
	})
}
