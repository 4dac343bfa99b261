package endings

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"
)

// A client is one story's connection, through its layers.
type client struct {
	*story
	tcp    *net.TCPConn
	stream net.Conn
	in     *bufio.Reader
}

func (w *world) play(s *story) {
	record := clientRecord{began: time.Now()}
	c, err := w.connect(s)
	if record.refused, record.err = err != nil, err; err == nil {
		c.talk(&record)
	}
	if c.tcp != nil {
		c.tcp.Close()
	}
	record.ended = time.Now()
	s.note(func() { s.client = record })
}

func (w *world) connect(s *story) (c client, err error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: firstPort + s.id}, Timeout: patience, KeepAlive: -1}
	c.story = s
	if err := w.Enter("client1", func() (err error) {
		c.stream, err = dialer.Dial("tcp", netip.AddrPortFrom(w.vips[s.id/len(transports)/len(endings)%2], s.port).String())
		return err
	}); err != nil {
		return c, err
	}
	c.tcp = c.stream.(*net.TCPConn)
	err = errors.Join(c.tcp.SetDeadline(time.Now().Add(patience)), c.tcp.SetReadBuffer(64<<10))
	if s.secure {
		secure := tls.Client(c.tcp, &tls.Config{InsecureSkipVerify: true})
		c.stream, err = secure, cmp.Or(err, secure.Handshake())
	}
	if s.framed && err == nil {
		c.in, _, err = ws.Dialer{}.Upgrade(c.stream, &url.URL{Scheme: "ws", Host: "endings", Path: fmt.Sprint("/", s.id)})
	}
	if c.in == nil {
		c.in = bufio.NewReader(c.stream)
	}
	return c, err
}

func (c client) talk(record *clientRecord) {
	heard := make(chan error, 1)
	if c.ending != timeout {
		go func() { heard <- c.listen(&record.got) }()
	}
	record.err = c.say()
	if record.err == nil && (c.ending == halfClose || c.ending == goodbye) {
		record.err = c.endStream()
	}
	if record.err == nil {
		record.err = c.awaitAcknowledgement()
	}
	if record.err == nil {
		record.acknowledged = len(c.input)
	}
	if c.ending == reset || c.ending == timeout {
		_ = c.tcp.SetLinger(0)
	}
	if !c.readsToTheEnd() || record.err != nil {
		c.tcp.Close()
	}
	if c.ending == timeout {
		return
	}
	if err := <-heard; c.readsToTheEnd() || errors.Is(err, errWrongBytes) {
		record.err = cmp.Or(record.err, err)
	}
}

// say sends half of the input at about the application's pace, and the rest at once, so that it ends with much unread.
func (c client) say() (err error) {
	sent := 0
	for part := range slices.Chunk(c.input, readSize) {
		if c.framed {
			err = ws.WriteFrame(c.stream, ws.MaskFrame(ws.NewBinaryFrame(part)))
		} else {
			_, err = c.stream.Write(part)
		}
		if sent += len(part); err != nil {
			return err
		} else if sent < len(c.input)/2 {
			time.Sleep(c.pause)
		}
	}
	return nil
}

func (c client) endStream() error {
	if c.framed {
		return ws.WriteFrame(c.stream, ws.MaskFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusNormalClosure, ""))))
	}
	return c.stream.(interface{ CloseWrite() error }).CloseWrite()
}

func (c client) awaitAcknowledgement() error {
	raw, err := c.tcp.SyscallConn()
	for giveUp := time.Now().Add(patience); err == nil; time.Sleep(2 * time.Millisecond) {
		var left int
		if err = raw.Control(func(fd uintptr) { left, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }); left == 0 {
			break
		} else if time.Now().After(giveUp) {
			return fmt.Errorf("%d bytes were never acknowledged", left)
		}
	}
	return err
}

var errWrongBytes = errors.New("wrong bytes")

// listen returns nil for a clean end.
func (c client) listen(got *int) error {
	for buffer := make([]byte, 32<<10); ; time.Sleep(c.pause * time.Duration(*got%(64<<10)) >> 17) {
		p, err := c.next(buffer)
		if !bytes.Equal(p, c.bytes('o', *got, len(p))) {
			return errWrongBytes
		}
		if *got += len(p); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (c client) next(buffer []byte) ([]byte, error) {
	if !c.framed {
		n, err := c.in.Read(buffer)
		return buffer[:n], err
	}
	frame, err := ws.ReadFrame(c.in) //nolint:staticcheck // the server is the test's own
	if err != nil {
		return nil, fmt.Errorf("no close frame: %v", err) //nolint:errorlint // an EOF here is not a clean end
	} else if frame.Header.OpCode != ws.OpClose {
		return frame.Payload, nil
	} else if status, reason := ws.ParseCloseFrameData(frame.Payload); status != ws.StatusNormalClosure {
		return nil, fmt.Errorf("closed with %d %q", status, reason)
	}
	return nil, io.EOF
}
