package edge

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAResetWaitsForWhatWasAcknowledgedBeforeIt(t *testing.T) {
	eachWay(t, func(t *testing.T, w *world, one, other peer) {
		check(t, other.tcp.SetReadBuffer(64<<10))
		sent := noise(300 << 10)
		send(t, one, sent)
		raw, _ := one.tcp.SyscallConn()
		await(t, "the edge to acknowledge it", func() (all bool) {
			check(t, raw.Control(func(fd uintptr) {
				left, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
				all = err == nil && left == 0
			}))
			return all
		})
		one.reset()
		for range 3 {
			send(t, other, []byte("to nobody"))
			w.move()
		}
		expect(t, other, sent)
		expectEnd(t, other, syscall.ECONNRESET)
		w.awaitEmpty()
	})
}
