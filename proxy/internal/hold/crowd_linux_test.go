package hold_test

import (
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAnOverdueCallThatHangsGivesUpItsShare(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 10 * time.Second, Outage: time.Nanosecond, Calls: 16}) // of which their share is one
	first, second := w.dial(""), w.dial("")
	w.takeBackendAway()
	first.send("hang")
	first.expectClose(1011, "cannot be reached")
	w.first.Store(nil)
	w.expectHeard("TEXT hang ada")
	w.takeBackendAway()
	second.send("buy 100")
	second.expectClose(1011, "cannot be reached")
	w.first.Store(nil)
	w.expectHeard("TEXT buy 100 ada")
}

// Any other proxy would take 8 MiB more, once the client's time to answer the close frame is up.
func TestAFloodDoesNotKeepAStoppingProxyListening(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	ln := &tap{Listener: w.fleet.Listen()}
	go func() { _ = w.proxies[0].Serve(ln) }()
	w.here = ln
	_, conn := w.dialRaw()
	raw, err := ln.last.Load().Conn.(syscall.Conn).SyscallConn()
	w.check(err)
	w.check(raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 256<<10) }))
	w.intercept(func(http.ResponseWriter, *http.Request) bool {
		time.Sleep(200 * time.Millisecond) // so that the client is always ahead, and its 5 s are under 2 MiB
		return false
	})
	go func() {
		for err := error(nil); err == nil; {
			_, err = io.WriteString(conn, bulkFrame(0))
		}
	}()
	w.nextHeard()
	go func() { _, _ = w.proxies[0].Stop(w.ctx) }()
	for heard := 0; strings.HasPrefix(w.nextHeard(), "BINARY"); heard += len(bulk(0)) {
		if heard > 7<<20 {
			t.Fatal("the proxy is still listening")
		}
	}
}
