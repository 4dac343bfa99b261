//go:build linux

package workerlink

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/testkit"
)

func TestMain(m *testing.M) { testkit.RunWithoutLeaks(m) }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDescriptors(t testing.TB) int {
	entries, err := os.ReadDir("/proc/self/fd")
	check(t, err)
	return len(entries)
}

// pair returns a link and its peer. The test fails if it leaks a descriptor.
func pair(t testing.TB) (*Link, *net.UnixConn) {
	before := openDescriptors(t)
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	check(t, err)
	var ends [2]*net.UnixConn
	for i, fd := range fds {
		file := os.NewFile(uintptr(fd), "")
		c, err := net.FileConn(file)
		check(t, errors.Join(err, file.Close()))
		ends[i] = c.(*net.UnixConn)
	}
	link := New(ends[0])
	t.Cleanup(func() {
		link.Close()
		ends[1].Close()
		if after := openDescriptors(t); after != before {
			t.Errorf("%d descriptors were open before, and %d after", before, after)
		}
	})
	return link, ends[1]
}

func links(t testing.TB) (a, b *Link) {
	a, peer := pair(t)
	b = New(peer)
	t.Cleanup(func() { b.Close() })
	return a, b
}

func yielded(id uint64, stateSize int) *Message {
	cargo := &Cargo{State: bytes.Repeat([]byte{byte(id)}, stateSize)}
	return &Message{Body: &Message_Yielded{Yielded: &Yielded{Handoff: id, Cargo: cargo}}}
}

func closed(id uint64) *Message {
	return &Message{Body: &Message_Closed{Closed: &Closed{Socket: id}}}
}

func frame(t testing.TB, m *Message) []byte {
	body, err := proto.Marshal(m)
	check(t, err)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}

// sendMarked sends m with a descriptor from which mark can be read.
func sendMarked(t *testing.T, l *Link, m *Message, mark uint) {
	fd, err := unix.Eventfd(mark, 0)
	check(t, err)
	check(t, errors.Join(l.Send(m, fd), unix.Close(fd)))
}

func TestEachDescriptorStaysWithItsMessage(t *testing.T) {
	a, b := links(t)
	const count = 4 * maxRights
	size := func(id uint64) int {
		if id%400 == 1 {
			return 1 << 20 // blocks the writer, so that the next batch is long
		}
		return int(id % 100)
	}
	for id := uint64(1); id <= count; id++ {
		sendMarked(t, a, yielded(id, size(id)), uint(id))
		check(t, a.Send(closed(id), NoFD))
	}
	for id := uint64(1); id <= count; id++ {
		m, fd, err := b.Receive()
		check(t, err)
		var mark [8]byte
		_, err = unix.Read(fd, mark[:])
		check(t, errors.Join(err, unix.Close(fd)))
		if got := binary.NativeEndian.Uint64(mark[:]); got != id || !proto.Equal(m, yielded(id, size(id))) {
			t.Fatalf("message %d is wrong, or came with descriptor %d", id, got)
		}
		if m, fd, err = b.Receive(); fd != NoFD || !proto.Equal(m, closed(id)) {
			t.Fatalf("after message %d: %v, %d, %v", id, m, fd, err)
		}
	}
}

func TestCloseSendsWhatIsQueued(t *testing.T) {
	a, b := links(t)
	check(t, errors.Join(a.Send(closed(1), NoFD), a.Close()))
	if m, _, err := b.Receive(); !proto.Equal(m, closed(1)) {
		t.Fatalf("got %v, %v", m, err)
	}
	if _, _, err := b.Receive(); !errors.Is(err, io.EOF) {
		t.Fatalf("the peer got %v", err)
	}
	if _, _, err := a.Receive(); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("the closed end got %v", err)
	}
}

func TestAPeerThatDoesNotReadEndsTheLink(t *testing.T) {
	a, _ := pair(t)
	check(t, a.Send(yielded(1, 4<<20), unix.Stdout))
	var err error
	for range 2*maxQueuedDescriptors + 1 {
		if err = a.Send(yielded(2, 0), unix.Stdout); err != nil {
			break
		}
	}
	if _, _, received := a.Receive(); !errors.Is(err, errQueueFull) || !errors.Is(received, errQueueFull) {
		t.Fatalf("Send: %v; Receive: %v", err, received)
	}
}

func TestSendRefusesWhatThePeerCouldNotRead(t *testing.T) {
	for name, send := range map[string]func(*Link) error{
		"missing descriptor": func(l *Link) error { return l.Send(yielded(1, 0), NoFD) },
		"stray descriptor":   func(l *Link) error { return l.Send(closed(1), unix.Stdout) },
		"no body":            func(l *Link) error { return l.Send(&Message{}, NoFD) },
		"too large":          func(l *Link) error { return l.Send(yielded(1, MaxMessage), unix.Stdout) },
	} {
		t.Run(name, func(t *testing.T) {
			if a, _ := pair(t); send(a) == nil {
				t.Fatal("it was sent")
			}
		})
	}
}

func TestMalformedInput(t *testing.T) {
	for name, c := range map[string]struct {
		input []byte
		want  error
	}{
		"too large":          {[]byte("GET / HTTP/1.1\r\n"), ErrMalformed},
		"not protobuf":       {[]byte{0, 0, 0, 1, 0xff}, ErrMalformed},
		"no body":            {[]byte{0, 0, 0, 0}, ErrMalformed},
		"missing descriptor": {frame(t, yielded(1, 0)), ErrMalformed},
		"cut in the header":  {[]byte{0, 0}, io.ErrUnexpectedEOF},
		"cut after it":       {[]byte{0, 0, 0, 9}, io.ErrUnexpectedEOF},
	} {
		t.Run(name, func(t *testing.T) {
			link, peer := pair(t)
			_, err := peer.Write(c.input)
			check(t, errors.Join(err, peer.CloseWrite()))
			if _, _, err := link.Receive(); !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestDescriptorsWithoutMessagesAreBounded(t *testing.T) {
	link, peer := pair(t)
	rights := unix.UnixRights(make([]int, maxRights)...)
	var err error
	for range maxEarlyDescriptors/maxRights + 1 {
		_, _, err = peer.WriteMsgUnix(frame(t, closed(1)), rights, nil)
		check(t, err)
		_, _, err = link.Receive()
	}
	if !errors.Is(err, ErrMalformed) {
		t.Fatalf("got %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(append(frame(f, yielded(1, 40)), frame(f, closed(2))...))
	f.Add([]byte{0, 0, 0, 2, 0x2a, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		r := bufio.NewReaderSize(bytes.NewReader(input), 32) // small, for both paths of take
		for m, err := decode(r); err == nil; m, err = decode(r) {
			again, err := decode(bufio.NewReader(bytes.NewReader(frame(t, m))))
			if err != nil || !proto.Equal(m, again) {
				t.Fatalf("%v came back as %v, %v", m, again, err)
			}
		}
	})
}

func decode(r *bufio.Reader) (*Message, error) {
	m, _, err := (&Link{frames: r, rights: rightsReader{fds: []int{0}}}).next(nil)
	return m, err
}
