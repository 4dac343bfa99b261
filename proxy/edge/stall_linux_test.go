package edge

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A host forgets a closed socket after a minute, and then answers a keepalive with a reset.
func TestAReaderMayPauseThoughTheSenderHasClosedAndGone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, kind{}).start()
	reader, sender := w.dial(), w.accept()
	check(t, reader.tcp.SetReadBuffer(64<<10))
	sent := noise(300 << 10)
	send(t, sender, sent)
	check(t, sender.CloseWrite())
	raw, _ := sender.tcp.SyscallConn()
	await(t, "the edge to acknowledge it", func() (all bool) {
		check(t, raw.Control(func(fd uintptr) {
			left, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
			all = err == nil && left == 0
		}))
		return all
	})
	sender.reset()
	time.Sleep(65 * time.Second)
	check(t, reader.tcp.SetDeadline(time.Now().Add(patience)))
	expect(t, reader, sent)
}
