package gateway

import (
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The backbone is held until the client has gone, so the first reply fails.
func TestAClientThatHasGoneHasAllItsPubsSequenced(t *testing.T) {
	publishAndLeave(t, func(w *world) { w.a.backbonePath.Release() })
}

func TestAClientThatHasGoneMovesFromAGatewayThatCannotPublish(t *testing.T) {
	publishAndLeave(t, func(w *world) { w.Move(w.a, w.b) })
}

func publishAndLeave(t *testing.T, then func(*world)) {
	const pubs = 300
	w := newWorld(t)
	watcher := w.login(w.start("watcher", bare), "t")
	conn := w.Dial(w.a)
	p := newPeer(t, conn)
	p.login()
	w.a.backbonePath.Hold()
	p.send(strings.Repeat("PUB t owed\nPING p\n", pubs))
	awaitAcknowledged(t, conn)
	_ = conn.SetLinger(0)
	conn.Close()
	then(w)
	for end := time.Now().Add(patience); w.Count(w.a)+w.Count(w.b) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the connection has not ended")
		}
	}
	watcher.send("PUB t last\n")
	got := 0
	for line := watcher.read(); !strings.HasSuffix(line, " last"); line = watcher.read() {
		if strings.HasSuffix(line, " owed") {
			got++
		}
	}
	if got != pubs {
		t.Errorf("%d of its %d were published", got, pubs)
	}
}

func awaitAcknowledged(t *testing.T, conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	for left := 1; left > 0 && err == nil; time.Sleep(time.Millisecond) {
		_ = raw.Control(func(fd uintptr) { left, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	if err != nil {
		t.Fatal(err)
	}
}
