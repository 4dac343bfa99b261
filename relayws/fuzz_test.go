package relayws

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
)

var fuzzConfig = &Config{MaxMessageSize: 300}

var fuzzSeed = slices.Concat(
	clientFrame(ws.OpText, false, "\xe2\x9a"), clientFrame(ws.OpPing, true, "?"), clientFrame(ws.OpContinuation, true, "\xbd"),
	clientFrame(ws.OpBinary, true, strings.Repeat("x", 126)), clientFrame(ws.OpPong, true, "!"),
	clientFrame(ws.OpClose, true, closeBody(1000, "bye")),
)

// drain reads a stream on a connection restored from own, moving it every so
// many bytes, and returns its messages and how it ended.
func drain(t *testing.T, own, stream []byte, moveEvery int) (messages []string, end error) {
	memory := layertest.NewListener()
	wire := memory.Dial()
	wire.MoveAt(func(offset int) bool { return moveEvery > 0 && offset%moveEvery == 0 })
	send(t, wire, stream)
	must(t, wire.CloseWrite())
	for {
		inner, err := memory.AcceptConn()
		must(t, err)
		if inner.Resumed() {
			own, _, err = format.Unwrap(inner.State())
			must(t, err)
		}
		c, err := fuzzConfig.restore(inner, own, nil)
		must(t, err)
		typ, message, err := c.(*Conn).ReadMessage()
		for ; err == nil; typ, message, err = c.(*Conn).ReadMessage() {
			messages = append(messages, fmt.Sprintf("%d %q", typ, message))
		}
		if !errors.Is(err, relay.ErrMoving) {
			must(t, c.Close())
			return messages, err
		}
		must(t, c.Handoff(nil))
	}
}

// reference returns the messages that gobwas/ws finds before it stops.
func reference(stream []byte) (messages []string) {
	control := func(header ws.Header, payload io.Reader) error {
		return wsutil.ControlHandler{Src: payload, Dst: io.Discard, State: ws.StateServerSide, DisableSrcCiphering: true}.Handle(header)
	}
	r := wsutil.NewServerSideReader(bytes.NewReader(stream))
	r.CheckUTF8, r.OnIntermediate, r.MaxFrameSize = true, control, int64(fuzzConfig.MaxMessageSize)
	for {
		header, err := r.NextFrame()
		if err != nil {
			return messages
		}
		if header.OpCode.IsControl() {
			if control(header, r) != nil {
				return messages
			}
			continue
		}
		message, err := io.ReadAll(r)
		if err != nil {
			return messages
		}
		messages = append(messages, fmt.Sprintf("%d %q", header.OpCode, message))
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(byte(1), fuzzSeed)
	f.Add(byte(3), []byte("\x82\xff\x00\x00\x00\x00\x00\x01\x00\x00mask"))
	f.Fuzz(func(t *testing.T, moveEvery byte, stream []byte) {
		fresh := new(saved).marshal()
		messages, end := drain(t, fresh, stream, 0)
		closed, ok := errors.AsType[*CloseError](end)
		if !ok && !errors.Is(end, io.ErrUnexpectedEOF) {
			t.Fatalf("the stream ended with %v", end)
		}
		want := reference(stream)
		// gobwas/ws limits frames and not messages, allows lengths in a longer form
		// than they need, and can mistake a stream that is cut short for a whole one.
		if stricter := !ok || closed.Status == StatusMessageTooBig || closed.Reason == "length is badly encoded"; stricter {
			want = want[:min(len(want), len(messages))]
		}
		if !slices.Equal(messages, want) {
			t.Fatalf("read %s and %v; gobwas/ws read %s", messages, end, want)
		}
		if moved, movedEnd := drain(t, fresh, stream, int(moveEvery)); !slices.Equal(moved, messages) || movedEnd.Error() != end.Error() {
			t.Fatalf("with moves: %s, %v; without: %s, %v", moved, movedEnd, messages, end)
		}
	})
}

func FuzzState(f *testing.F) {
	f.Add(new(saved).marshal())
	f.Add(busyState().marshal())
	f.Fuzz(func(t *testing.T, own []byte) {
		s, err := fuzzConfig.unmarshal(own)
		if err != nil {
			return
		}
		if again, err := fuzzConfig.unmarshal(s.marshal()); err != nil || !reflect.DeepEqual(again, s) {
			t.Fatalf("the state does not survive being saved again: %v", err)
		}
		_, _ = drain(t, own, fuzzSeed, 5)
	})
}
