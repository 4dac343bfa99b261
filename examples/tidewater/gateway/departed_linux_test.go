package gateway

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The backbone is held until the client has gone, so the first reply fails.
func TestAClientThatHasGoneHasAllItsPubsSequenced(t *testing.T) {
	for _, moves := range []bool{false, true} {
		t.Run(fmt.Sprint("moves=", moves), func(t *testing.T) {
			const pubs = 300
			w := newWorld(t)
			watcher := w.login(w.start("watcher", bare), "t")
			conn := w.Dial(w.a)
			p := newPeer(t, conn)
			p.login()
			w.a.backbonePath.Hold()
			w.b.backbonePath.Hold()
			var text strings.Builder
			for i := range pubs {
				fmt.Fprintf(&text, "PUB t %d\nPING p\n", i)
			}
			p.send(text.String())
			if awaitAcknowledged(t, conn); moves {
				w.Move(w.a, w.b)
			}
			_ = conn.SetLinger(0)
			conn.Close()
			w.a.backbonePath.Release()
			w.b.backbonePath.Release()
			for i := range pubs {
				if _, got, _ := strings.Cut(watcher.wantPrefix("MSG t "), " "); got != fmt.Sprint(i) {
					t.Fatalf("message %d is %q", i, got)
				}
			}
			for end := time.Now().Add(patience); w.Count(w.a)+w.Count(w.b) > 0; time.Sleep(time.Millisecond) {
				if time.Now().After(end) {
					t.Fatal("the connection has not ended")
				}
			}
		})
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
