package relaytls

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/layer/layertest"
)

func TestUpdateKeysChangesBothDirections(t *testing.T) {
	p := newPair(t, tls13)
	for range 2 * maxIdleRecords {
		in, out := p.server.in.keys.key, p.server.out.keys.key
		must(t, p.server.UpdateKeys())
		p.move(t)
		p.exchange(t) // in which the client hears of it
		p.exchange(t)
		if bytes.Equal(p.server.in.keys.key, in) || bytes.Equal(p.server.out.keys.key, out) {
			t.Fatal("a key is unchanged")
		}
	}
	if err := newPair(t, tls12).server.UpdateKeys(); !errors.Is(err, errors.ErrUnsupported) {
		t.Fatalf("UpdateKeys in TLS 1.2: %v", err)
	}
}

// skipTo moves the server's outgoing counter, and returns what can follow it there.
func (p *pair) skipTo(t *testing.T, seq uint64) (open func() (recordType, []byte), d *direction) {
	p.server.out.seq = seq
	d, err := newDirection(p.server.out.suite, p.server.out.keys, seq)
	must(t, err)
	return func() (recordType, []byte) {
		record := make([]byte, maxRecord)
		_, err := io.ReadFull(p.wire, record[:headerSize])
		must(t, err)
		record = record[:recordSize(record)]
		_, err = io.ReadFull(p.wire, record[headerSize:])
		must(t, err)
		typ, content, err := d.open(record)
		must(t, err)
		return typ, content
	}, d
}

func TestTLS13RetiresAKeyBeforeItsLimit(t *testing.T) {
	p := newPair(t, tls13)
	open, d := p.skipTo(t, keyLifetime-1)
	p.move(t)
	send(t, p.server, make([]byte, 2*maxPlaintext))
	open()
	if typ, content := open(); typ != typeHandshake || !bytes.Equal(content, keyUpdate(updateNotRequested)) {
		t.Fatalf("the key's last record has type %d", typ)
	}
	must(t, d.update())
	if _, content := open(); len(content) != maxPlaintext {
		t.Fatalf("the next key's first record has %d bytes", len(content))
	}
}

func TestSequenceNumbersNeverWrap(t *testing.T) {
	p := newPair(t, tls12)
	open, _ := p.skipTo(t, lastSeq-1)
	send(t, p.server, []byte("last"))
	open()
	p.move(t)
	if _, err := p.server.Write([]byte("more")); !errors.Is(err, errExhausted) {
		t.Fatalf("Write: %v", err)
	}
	must(t, p.server.Close())
	expectError(t, p.wire, io.EOF)

	p = newPair(t, tls12)
	p.server.in.seq = lastSeq
	send(t, p.wire, p.forger(t).seal(nil, typeData, []byte("x")))
	p.expectAlert(t, alertInternalError)
}

func TestAConnectionWhoseWriteTimedOutMovesAndNeverSealsAgain(t *testing.T) {
	p := newPair(t, tls13)
	p.wire.SetWindow(10)
	go func() {
		_ = p.wire.AwaitBlockedWrite()
		_ = p.server.SetWriteDeadline(time.Now())
	}()
	_, first := p.server.Write(layertest.Random(100))
	p.wire.SetWindow(math.MaxInt)
	must(t, p.server.SetWriteDeadline(time.Time{}))
	_, second := p.server.Write([]byte("x"))
	send(t, p.client, []byte("unread"))
	seq := p.server.out.seq
	p.move(t)
	p.move(t)
	_, third := p.server.Write([]byte("x"))
	for _, err := range []error{first, second, third, p.server.UpdateKeys(), p.server.CloseWrite()} {
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("got %v, want the timeout", err)
		}
	}
	expect(t, p.server, []byte("unread"))
	must(t, p.server.Close())
	if sent, err := io.ReadAll(p.wire); len(sent) != 10 || err != nil || p.server.out.seq != seq {
		t.Fatalf("the client got %d bytes and %v, and the counter went from %d to %d", len(sent), err, seq, p.server.out.seq)
	}
}

func TestASpentConnSealsNothing(t *testing.T) {
	p := newPair(t, tls13)
	spent, blockedRead := p.server, make(chan error)
	go func() {
		_, err := spent.Read(make([]byte, 1))
		blockedRead <- err
	}()
	p.move(t)
	_, writeErr := spent.Write([]byte("x"))
	for i, err := range []error{<-blockedRead, writeErr, spent.UpdateKeys(), spent.CloseWrite(), spent.Handoff(nil)} {
		if !errors.Is(err, net.ErrClosed) {
			t.Errorf("call %d: %v, want net.ErrClosed", i, err)
		}
	}
	must(t, spent.Close())
	if spent.out.seq != p.server.out.seq {
		t.Fatalf("the counter went on to %d after %d was saved", spent.out.seq, p.server.out.seq)
	}
	p.exchange(t)
}

func TestCloseFreesABlockedWrite(t *testing.T) {
	t.Parallel()
	p := newPair(t, tls13)
	p.wire.SetWindow(0)
	written := make(chan error)
	go func() {
		_, err := p.server.Write([]byte("x"))
		written <- err
	}()
	must(t, p.wire.AwaitBlockedWrite())
	must(t, p.server.Close())
	if err := <-written; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Write: %v", err)
	}
}
