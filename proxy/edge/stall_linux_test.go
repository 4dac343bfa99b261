package edge

import (
	"os"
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
	awaitAcknowledged(t, sender)
	sender.reset()
	time.Sleep(65 * time.Second)
	check(t, reader.tcp.SetDeadline(time.Now().Add(patience)))
	expect(t, reader, sent)
}

func TestAPeerThatTalksToNobodyIsResetThoughItIsBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t, kind{}).start()
	talker, gone := w.dial(), w.accept()
	check(t, talker.tcp.SetReadBuffer(64<<10))
	send(t, gone, noise(300<<10))
	awaitAcknowledged(t, gone)
	gone.reset()
	check(t, talker.tcp.SetDeadline(time.Now().Add(4*patience)))
	var err error
	for ; err == nil; time.Sleep(100 * time.Millisecond) {
		_, err = talker.Write([]byte("a"))
	}
	if os.IsTimeout(err) {
		t.Error("the edge is still taking its bytes")
	}
}

func awaitAcknowledged(t *testing.T, sender peer) {
	raw, _ := sender.tcp.SyscallConn()
	await(t, "the edge to acknowledge it", func() (all bool) {
		check(t, raw.Control(func(fd uintptr) {
			left, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
			all = err == nil && left == 0
		}))
		return all
	})
}
