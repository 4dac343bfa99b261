package endings

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"time"
)

type transport struct {
	name                    string
	port                    uint16
	secure, framed, viaGRIP bool
}

var transports = []transport{
	{name: "tcp", port: 7150},
	{name: "tls", port: 7151, secure: true},
	{name: "ws", port: 7152, framed: true},
	{name: "wss", port: 7153, secure: true, framed: true},
	{name: "proxy", port: 7080, framed: true, viaGRIP: true},
	{name: "proxy-tls", port: 7443, secure: true, framed: true, viaGRIP: true},
}

type ending string

const (
	halfClose    ending = "half-close"    // the client ends its stream in its protocol's way, and reads on
	serverCloses ending = "server closes" // after a download, which the client takes slowly
	goodbye      ending = "goodbye"       // the client ends its stream in that way, and leaves
	fin          ending = "FIN"           // it leaves with no word, so the server's writes fail
	reset        ending = "reset"
	timeout      ending = "write timeout" // it reads nothing, and leaves with a reset
)

var endings = []ending{halfClose, serverCloses, goodbye, fin, reset, timeout}

func (e ending) readsToTheEnd() bool { return e == halfClose || e == serverCloses }

// firstPort is that of the first client. Each has its own, by which the servers know it.
const firstPort = 10000

// A story is one connection: its plan, and what each side saw.
type story struct {
	id      int
	planned time.Time
	transport
	ending
	input    []byte
	download int           // bytes, after the input has ended
	pause    time.Duration // about what the client waits between writes, and the application between reads

	mu     sync.Mutex
	client clientRecord
	server serverRecord
}

type clientRecord struct {
	began, ended time.Time
	refused      bool // before it had sent anything
	acknowledged int
	got          int
	err          error
}

type serverRecord struct {
	progress
	places   []string // who served it, in turn
	finished bool
	wrong    string
	err      error // that ended the input, or a write
}

// progress is the application's state, which travels.
type progress struct {
	Read, Written int
	CRC           uint32
	Mute          bool // a write has failed
}

func newStory(seed uint64, id int) *story {
	random := rand.New(rand.NewPCG(seed, uint64(id)))
	s := &story{
		id: id, planned: time.Now(), transport: transports[id%len(transports)], ending: endings[id/len(transports)%len(endings)],
		download: 1 + random.IntN(400<<10), pause: time.Duration(40+random.IntN(120)) * time.Millisecond,
	}
	s.input = s.bytes('i', 0, 1+random.IntN(12<<10))
	return s
}

func (s *story) kind() string { return s.name + ", " + string(s.ending) }

// bytes returns part of one of the story's two streams.
func (s *story) bytes(stream byte, from, n int) []byte {
	p := make([]byte, n)
	for i := range p {
		p[i] = byte(uint32(from+i+s.id<<20)*2654435761>>24) ^ stream
	}
	return p
}

func (s *story) String() string {
	return fmt.Sprintf("client %d (%s, %s; %s to %s) saw %d of %d bytes acknowledged, got %d, and ended with %v; the application read %d, wrote %d, and ended with %v, in %v",
		firstPort+s.id, s.name, s.ending, s.client.began.Format(clock), s.client.ended.Format(clock), s.client.acknowledged, len(s.input), s.client.got, s.client.err,
		s.server.Read, s.server.Written, s.server.err, s.server.places)
}

const clock = "04:05.000"

// hear records that an application, whose state was at, has read p. If its place had been said to be empty, it is late.
func (s *story) hear(place string, late bool, at *progress, p []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.server.places); n == 0 || s.server.places[n-1] != place {
		s.server.places = append(s.server.places, place)
	}
	switch {
	case s.server.wrong != "":
	case at.Read != s.server.Read || at.CRC != s.server.CRC:
		s.server.wrong = fmt.Sprintf("%s had the state of byte %d, not %d", place, at.Read, s.server.Read)
	case !bytes.Equal(p, s.bytes('i', at.Read, len(p))):
		s.server.wrong = fmt.Sprintf("%s read wrong bytes after %d", place, at.Read)
	case late:
		s.server.wrong = place + " still had some when it was said to be empty"
	}
	at.Read, at.CRC = at.Read+len(p), crc32.Update(at.CRC, crc32.IEEETable, p)
	s.server.progress = *at
}

func (s *story) note(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// settled reports whether nothing more is to be expected of the application.
func (s *story) settled() (settled bool) {
	s.note(func() { settled = s.server.finished || s.client.refused })
	return settled
}

func (w *world) judge(s *story) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.client.refused:
	case s.server.wrong != "":
		w.violate("Input: %s: %v", s.server.wrong, s)
	case s.server.Read < s.client.acknowledged:
		w.violate("Input: %v", s)
	case s.client.err != nil:
		w.violate("Output: %v", s)
	case s.readsToTheEnd() && (s.client.got != s.server.Written || s.server.Mute || s.server.Written < s.download):
		w.violate("Output: %v", s)
	case !s.server.finished:
		w.violate("the application never saw the end: %v", s)
	}
}
