package relayws

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/layer"
)

func TestMessagesOfEveryAwkwardLength(t *testing.T) {
	p := newPair(t, Config{})
	for _, edge := range []int{1, 126, layer.BufferSize - 4, math.MaxUint16 + 1} {
		for length := edge - 1; length <= edge+1; length++ {
			message := strings.Repeat("0123456", length)[:length]
			send(t, p.server, []byte(message))
			p.expectFrame(t, opBinary, message)
			send(t, p.client, clientFrame(opBinary, true, message))
			p.expectMessage(t, Binary, message)
		}
	}
}

func TestWhatWouldOffendTheClientIsNotSent(t *testing.T) {
	p := newPair(t, Config{})
	for i, err := range []error{
		p.server.WriteMessage(Text, []byte("\xff")),
		p.server.WriteMessage(MessageType(opClose), nil),
		p.server.Ping(make([]byte, 126)),
		p.server.CloseWithStatus(1006, ""),
	} {
		if err == nil {
			t.Errorf("call %d succeeded", i)
		}
	}
	p.expectFrame(t, opClose, closeBody(1011, ""))
}

func TestCloseWithStatus(t *testing.T) {
	p := newPair(t, Config{})
	must(t, p.server.CloseWithStatus(StatusPolicyViolation, "offside"))
	p.expectFrame(t, opClose, closeBody(1008, "offside"))
	expectError(t, p.client, io.EOF)
	expectError(t, p.server, net.ErrClosed)
}

func TestAConnectionWhoseWriteTimedOutMovesAndNeverWritesAgain(t *testing.T) {
	p := newPair(t, Config{})
	p.wire.SetWindow(3)
	go func() {
		_ = p.wire.AwaitBlockedWrite()
		_ = p.server.SetWriteDeadline(time.Now())
	}()
	first := p.server.WriteMessage(Text, []byte("half a frame"))
	p.wire.SetWindow(math.MaxInt)
	must(t, p.server.SetWriteDeadline(time.Time{}))
	second := p.server.WriteMessage(Text, nil)
	send(t, p.client, clientFrame(opPing, true, ""), clientFrame(opText, true, "unread"))
	p.move(t)
	p.move(t)
	for _, err := range []error{first, second, p.server.WriteMessage(Text, nil)} {
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("got %v, want the timeout", err)
		}
	}
	p.expectMessage(t, Text, "unread")
	must(t, p.server.Close())
	if sent, err := io.ReadAll(p.client); len(sent) != 3 || err != nil {
		t.Fatalf("the client got %d bytes and %v", len(sent), err)
	}
}
