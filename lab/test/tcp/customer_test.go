package tcp

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/layer/layertest"
)

// A worker takes its time over the orders, so that some are unread whatever happens.
const orders, orderTime = 200, 5 * time.Millisecond

var download = layertest.Random(1 << 20)

// An ending is what a customer does once its orders are acknowledged.
type ending struct {
	name    string
	flooded bool // the worker begins with the download
	reads   bool // and the customer takes it, in the end
	leave   func(*net.TCPConn) error
}

var endings = []ending{
	{name: "closes", leave: (*net.TCPConn).Close},
	{name: "half-closes", leave: (*net.TCPConn).CloseWrite},
	{name: "resets", leave: func(c *net.TCPConn) error { return errors.Join(c.SetLinger(0), c.Close()) }},
	{name: "lets a write time out", flooded: true},
	{name: "pauses in a download", flooded: true, reads: true},
}

// A customer is the clients' side of TestNoEndingLosesInputOrOutput.
type customer struct {
	*shop
	stack  int
	ending ending
	tcp    *net.TCPConn
	conn   net.Conn
	reader *bufio.Reader
	begun  chan struct{}
	served chan error
}

func (s *shop) admit(stack, ending int) *customer {
	c := &customer{shop: s, stack: stack, ending: endings[ending], begun: make(chan struct{}), served: make(chan error, 2)}
	port := uint16(s.lastPort.Add(1))
	s.customers.Store(port, c)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: int(port)}, Timeout: patience}
	check(s.t, s.Enter("client1", func() (err error) {
		c.conn, err = dialer.Dial("tcp", netip.AddrPortFrom(s.status.VIP4, uint16(servicePort+1+stack)).String())
		return err
	}))
	c.tcp = c.conn.(*net.TCPConn)
	s.t.Cleanup(func() { c.tcp.Close() })
	check(s.t, c.tcp.SetDeadline(time.Now().Add(patience)))
	if _, config := layertest.Configs(); stacks[stack].tls {
		secure := tls.Client(c.tcp, config)
		check(s.t, secure.Handshake())
		c.conn = secure
	}
	if c.reader = bufio.NewReader(c.conn); stacks[stack].ws {
		_, _ = io.WriteString(c.conn, "GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
			"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")
		response, err := http.ReadResponse(c.reader, nil)
		check(s.t, err)
		check(s.t, response.Body.Close())
	}
	return c
}

func (c *customer) visit(wait time.Duration) {
	defer c.tcp.Close()
	close(c.begun)
	time.Sleep(wait)
	err := c.order()
	switch {
	case err == nil && c.ending.leave != nil:
		err = c.ending.leave(c.tcp)
	case err == nil && c.ending.reads:
		time.Sleep(time.Second)
		err = c.takeDownload()
	}
	if err == nil {
		select {
		case err = <-c.served:
		case <-time.After(patience):
			err = errors.New("its orders were never all read")
		}
	}
	if err != nil {
		c.t.Errorf("a customer over %+v that %s: %v", stacks[c.stack], c.ending.name, err)
	}
}

// order returns once every order is acknowledged.
func (c *customer) order() error {
	var all []byte
	for i := range orders {
		if stacks[c.stack].ws {
			all = append(all, 0x82, 0x82, 0, 0, 0, 0)
		}
		all = append(all, 0, byte(i))
	}
	_, err := c.conn.Write(all)
	raw, _ := c.tcp.SyscallConn()
	for unacknowledged, began := 1, time.Now(); err == nil && unacknowledged > 0; time.Sleep(time.Millisecond) {
		_ = raw.Control(func(fd uintptr) { unacknowledged, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
		if time.Since(began) > patience {
			return errors.New("its orders were never acknowledged")
		}
	}
	return err
}

func (c *customer) takeDownload() error {
	want := download
	if stacks[c.stack].ws {
		want = slices.Concat(binary.BigEndian.AppendUint64([]byte{0x82, 127}, uint64(len(download))), download, []byte{0x88, 2, 3, 0xe8})
	}
	if got, err := io.ReadAll(c.reader); err != nil || !bytes.Equal(got, want) {
		return fmt.Errorf("it got %d of %d bytes, and then %w", len(got), len(want), cmp.Or(err, io.EOF))
	}
	return nil
}
