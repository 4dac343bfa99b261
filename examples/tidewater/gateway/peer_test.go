package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

// patience turns a line that never comes into a failure.
const patience = time.Minute

// A peer is a client that keeps its own tally of what it sends.
type peer struct {
	net.Conn
	t       *testing.T
	lines   *bufio.Reader
	session string
	count   int
	crc     uint32
}

func newPeer(t *testing.T, conn net.Conn) *peer {
	_ = conn.SetDeadline(time.Now().Add(patience))
	return &peer{Conn: conn, t: t, lines: bufio.NewReader(conn)}
}

func (p *peer) tally(text string) string {
	p.count += len(text)
	p.crc = crc32.Update(p.crc, crc32.IEEETable, []byte(text))
	return text
}

func (p *peer) send(text string) {
	p.t.Helper()
	if _, err := io.WriteString(p, p.tally(text)); err != nil {
		p.t.Fatal(err)
	}
}

// read returns the next line, without its newline.
func (p *peer) read() string {
	p.t.Helper()
	line, err := p.lines.ReadString('\n')
	if err != nil {
		p.t.Fatalf("read %.80q: %v", line, err)
	}
	return line[:len(line)-1]
}

func (p *peer) want(lines ...string) {
	p.t.Helper()
	for i, want := range lines {
		if got := p.read(); got != want {
			p.t.Fatalf("line %d is %.80q, want %.80q", i, got, want)
		}
	}
}

// wantPrefix returns the rest of the line.
func (p *peer) wantPrefix(prefix string) string {
	p.t.Helper()
	rest, found := strings.CutPrefix(p.read(), prefix)
	if !found {
		p.t.Fatalf("got %.80q, want %q...", rest, prefix)
	}
	return rest
}

func (p *peer) wantEOF() {
	p.t.Helper()
	if line, err := p.lines.ReadString('\n'); line != "" || !errors.Is(err, io.EOF) {
		p.t.Fatalf("got %.80q, %v; want the end", line, err)
	}
}

func (p *peer) login(topics ...string) {
	p.t.Helper()
	p.send("LOGIN ann\n")
	p.session = p.wantPrefix("WELCOME ann ")
	for _, topic := range topics {
		p.send("SUB " + topic + "\n")
		p.want("SUBBED " + topic)
	}
}

// pong is the answer to a "PING p" that was the last thing sent.
func (p *peer) pong(at *worker) string {
	return fmt.Sprintf("PONG p %s %s %d %08x", at.name, p.session, p.count, p.crc)
}

func (p *peer) ping(at *worker) {
	p.t.Helper()
	p.send("PING p\n")
	p.want(p.pong(at))
}

// publish returns the MSG lines that subscribers should get.
func (p *peer) publish(topic, payload string, times int) (messages []string) {
	p.t.Helper()
	p.send(strings.Repeat("PUB "+topic+" "+payload+"\n", times))
	for range times {
		messages = append(messages, "MSG "+topic+" "+p.wantPrefix("PUBBED "+topic+" ")+" "+payload)
	}
	return messages
}

// wantNoMore checks that the peer is owed no message: UNSUB would flush it out.
func (p *peer) wantNoMore(topic string) {
	p.t.Helper()
	p.send("UNSUB " + topic + "\n")
	p.want("UNSUBBED " + topic)
}

func (p *peer) closeWrite() {
	p.t.Helper()
	if err := p.Conn.(interface{ CloseWrite() error }).CloseWrite(); err != nil {
		p.t.Fatal(err)
	}
}
