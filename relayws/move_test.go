package relayws

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	"pgregory.net/rapid"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
)

// An outgoing message is sent as one frame for each fragment, with a ping after the first.
type outgoing struct {
	typ       websocket.MessageType
	fragments [][]byte
}

func (m outgoing) sendTo(t failer, client *websocket.Conn) {
	ctx := context.Background()
	if len(m.fragments) == 1 {
		must(t, client.Write(ctx, m.typ, m.fragments[0]))
		return
	}
	w, err := client.Writer(ctx, m.typ)
	must(t, err)
	for i, fragment := range m.fragments {
		send(t, w, fragment)
		if i == 0 {
			must(t, client.Ping(ctx)) // waits for its pong
		}
	}
	must(t, w.Close())
}

// converse has coder/websocket send messages to the handler number and then
// close, with moves at the chosen offsets of what is on the wire, and checks
// the answers. It returns the length of that stream and the number of moves.
func converse(t failer, b *bench, messages []outgoing, moveAt func(int) bool) (length, moves int) {
	t.Helper()
	stream, wire := b.dialStream()
	client := upgrade(t, stream, "/", websocket.DialOptions{})
	defer func() { _ = client.CloseNow() }()
	start, _ := wire.Offsets()
	wire.MoveAt(moveAt)

	answers := make(chan outgoing, len(messages))
	go func() {
		defer close(answers)
		for range messages {
			typ, answer, err := client.Read(context.Background())
			if err != nil {
				return
			}
			answers <- outgoing{typ, [][]byte{answer}}
		}
	}()
	for _, m := range messages {
		m.sendTo(t, client)
	}
	for i, m := range messages {
		want := numbered(byte(i), bytes.Join(m.fragments, nil))
		if got := <-answers; got.typ != m.typ || !bytes.Equal(got.fragments[0], want) {
			t.Fatalf("answer %d is %v %.32q, want %v %.32q", i, got.typ, got.fragments, m.typ, want)
		}
	}
	end, _ := wire.Offsets()
	must(t, client.Close(4000, "full time")) // fails unless the status comes back
	return end - start, wire.Moves()
}

var script = []outgoing{
	{websocket.MessageText, [][]byte{[]byte("goal")}},
	{websocket.MessageBinary, [][]byte{{}}},
	{websocket.MessageText, [][]byte{[]byte("⚽")[:1], []byte("⚽")[1:], []byte(" Atlético 2–1")}},
	{websocket.MessageBinary, [][]byte{layertest.Random(130)}},
	{websocket.MessageBinary, [][]byte{layertest.Random(11), layertest.Random(21)}},
}

func numberBench(t *testing.T, secure bool) *bench {
	b := newBench(t, Config{}, secure)
	layertest.Serve(t, b, number)
	return b
}

func TestOneMoveAtEachOffsetOfTheIncomingStream(t *testing.T) {
	eachStack(t, func(t *testing.T, secure bool) {
		b := numberBench(t, secure)
		length, _ := converse(t, b, script, func(int) bool { return false })
		const intoTheCloseFrame = 16
		for cut := 1; cut <= length+intoTheCloseFrame; cut++ {
			if _, moves := converse(t, b, script, func(offset int) bool { return offset == cut }); moves != 1 {
				t.Fatalf("%d moves at offset %d, want 1", moves, cut)
			}
		}
	})
}

func TestMovesAtAllOffsets(t *testing.T) {
	eachStack(t, func(t *testing.T, secure bool) {
		messages := append(slices.Clone(script), outgoing{websocket.MessageBinary, [][]byte{layertest.Random(5000)}})
		if length, moves := converse(t, numberBench(t, secure), messages, func(int) bool { return true }); moves < length {
			t.Fatalf("%d moves in %d bytes", moves, length)
		}
	})
}

func TestMovesAtAllOffsetsOfTheLongestHeader(t *testing.T) {
	messages := []outgoing{{websocket.MessageBinary, [][]byte{layertest.Random(math.MaxUint16 + 1)}}}
	if _, moves := converse(t, numberBench(t, false), messages, func(offset int) bool { return offset <= 30 }); moves != 30 {
		t.Fatalf("%d moves, want 30", moves)
	}
}

func TestAnyMessagesWithAnyMoves(t *testing.T) {
	eachStack(t, func(t *testing.T, secure bool) {
		b := numberBench(t, secure)
		size := rapid.OneOf(rapid.IntRange(1, 200), rapid.IntRange(1, DefaultMaxMessageSize/3))
		message := rapid.Map(rapid.SliceOfN(rapid.Map(size, layertest.Random), 1, 3), func(fragments [][]byte) outgoing {
			return outgoing{websocket.MessageBinary, fragments}
		})
		rapid.Check(t, func(t *rapid.T) {
			messages := rapid.SliceOfN(message, 1, 5).Draw(t, "messages")
			cuts := rapid.SliceOfN(rapid.IntRange(1, DefaultMaxMessageSize), 0, 20).Draw(t, "cuts")
			converse(t, b, messages, func(offset int) bool { return slices.Contains(cuts, offset) })
		})
	})
}

func TestOneMoveAtEachOffsetOfTheOutgoingStream(t *testing.T) {
	p, message := newPair(t, Config{}), strings.Repeat("x", 200)
	for cut := range 4 + len(message) {
		p.wire.SetWindow(cut)
		written := make(chan error, 1)
		go func(server *Conn) { written <- server.WriteMessage(Text, []byte(message)) }(p.server)
		must(t, p.wire.AwaitBlockedWrite())
		// A ping arrives, and its pong has to wait behind the blocked write.
		send(t, p.client, clientFrame(ws.OpPing, true, "there?"), clientFrame(ws.OpText, true, "next"))
		p.expectMessage(t, Text, "next")

		p.wire.Move()
		expectError(t, p.server, relay.ErrMoving)
		p.move(t)
		must(t, <-written)
		p.expectFrame(t, ws.OpText, message)
		p.expectFrame(t, ws.OpPong, "there?")
	}
}

func TestHandoffSendsThePongsThatAreOwed(t *testing.T) {
	p := newPair(t, Config{})
	p.server.control.answering = true // as if the goroutine had yet to run
	send(t, p.client, clientFrame(ws.OpPing, true, "there?"), clientFrame(ws.OpText, true, "next"))
	p.expectMessage(t, Text, "next")
	p.move(t)
	p.expectFrame(t, ws.OpPong, "there?")
}

func TestMoveBetweenOurPingAndItsPong(t *testing.T) {
	p := newPair(t, Config{})
	must(t, p.server.Ping([]byte("17")))
	p.move(t)
	p.expectFrame(t, ws.OpPing, "17")
	send(t, p.client, clientFrame(ws.OpPong, true, "17"), clientFrame(ws.OpText, true, "next"))
	p.expectMessage(t, Text, "next")
	p.move(t)
	if got := p.server.LastPong(); string(got) != "17" {
		t.Fatalf("LastPong = %q", got)
	}
}

func TestStreamViewMovesWithUnreadBytes(t *testing.T) {
	p := newPair(t, Config{WriteType: Text})
	send(t, p.client, clientFrame(ws.OpText, true, "one tw"), clientFrame(ws.OpText, true, ""), clientFrame(ws.OpBinary, true, "o three"))
	expect(t, p.server, "one t")
	p.server.Unread([]byte("t"))
	p.wire.Move()
	expectError(t, p.server, relay.ErrMoving) // without first serving what is buffered
	p.move(t)
	expect(t, p.server, "two ")
	p.expectMessage(t, Binary, "three")
	send(t, p.server, []byte("done"))
	p.expectFrame(t, ws.OpText, "done")
}

func TestOneHandlerServesStreamsAndWebSockets(t *testing.T) {
	b := newBench(t, Config{}, true)
	layertest.Serve(t, b, layertest.Shift)
	stream, wire := b.dialStream()
	client := websocket.NetConn(t.Context(), upgrade(t, stream, "/", websocket.DialOptions{}), websocket.MessageBinary)
	wire.MoveAt(func(offset int) bool { return offset%97 == 0 })
	data := layertest.Random(3000)
	for piece := range slices.Chunk(data, 700) {
		send(t, client, piece)
	}
	expect(t, client, string(layertest.Shifted(data, 0)))
	must(t, client.Close())
}

func TestMovesInTheClosingHandshake(t *testing.T) {
	t.Run("client first", func(t *testing.T) {
		p := newPair(t, Config{})
		send(t, p.client, clientFrame(ws.OpClose, true, closeBody(1001, "bye")))
		expectError(t, p.server, io.EOF)
		p.move(t)
		_, _, err := p.server.ReadMessage()
		if e, ok := errors.AsType[*CloseError](err); !ok || *e != (CloseError{Status: StatusGoingAway, Reason: "bye"}) {
			t.Fatalf("ReadMessage: %v", err)
		}
		must(t, p.server.WriteMessage(Text, []byte("last")))
		must(t, p.server.Close())
		p.expectFrame(t, ws.OpText, "last")
		p.expectFrame(t, ws.OpClose, closeBody(1001, ""))
	})
	t.Run("server first", func(t *testing.T) {
		p := newPair(t, Config{})
		must(t, p.server.CloseWrite())
		p.move(t)
		if p.server.WriteMessage(Text, []byte("late")) == nil {
			t.Fatal("a message followed the close frame")
		}
		send(t, p.client, clientFrame(ws.OpText, true, "last"), clientFrame(ws.OpClose, true, ""))
		p.expectMessage(t, Text, "last")
		expectError(t, p.server, io.EOF)
		must(t, p.server.Close())
		p.expectFrame(t, ws.OpClose, closeBody(1000, ""))
		expectError(t, p.client, io.EOF)
	})
}
