//go:build linux

package worker_test

import (
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnEvictionSparesAStreamThatItsClientHasEnded(t *testing.T) {
	for name, test := range map[string]struct{ read, ends, resets bool }{
		"unread, with its FIN":       {ends: true},
		"unread, its FIN then reset": {ends: true, resets: true},
		"unread, and reset":          {resets: true},
		"read, with its FIN":         {read: true, ends: true},
		"read, its FIN then reset":   {read: true, ends: true, resets: true},
		"read, and reset":            {read: true, resets: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDialing(t)
			leg, far := d.pair()
			client, stream := d.client.(*net.TCPConn), []byte("last words")
			awaitState := func(want byte) {
				eventually(t, "the client's end", func() (reached bool) {
					control(t, d.server, func(fd int) error {
						state, err := unix.GetsockoptByte(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
						reached = state == want
						return err
					})
					return reached
				})
			}
			if check(t, write(client, stream)); test.read { // and passed on, as far as the leg's socket
				expect(t, d.server, stream)
				control(t, leg, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 1<<20) })
				check(t, far.SetReadBuffer(64<<10))
				check(t, write(leg, make([]byte, 256<<10)))
			}
			if test.ends {
				check(t, client.CloseWrite())
				awaitState(unix.BPF_TCP_CLOSE_WAIT)
			}
			if test.resets {
				check(t, errors.Join(client.SetLinger(0), client.Close()))
				awaitState(unix.BPF_TCP_CLOSE)
			}

			d.send("evict{socket:%d}", d.id)
			d.send("yield{handoff:1}")
			d.next()
			if err := write(leg, stream); (err == nil) != test.ends {
				t.Errorf("a write to the leg gave %v", err)
			}
			if _, err := io.Copy(io.Discard, d.server); (err == nil) != test.ends {
				t.Errorf("the client's stream ended with %v", err)
			}
		})
	}
}
