package gateway

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestAMoveMayFallAtAnyByte(t *testing.T) {
	w := newWorld(t)
	const script = "LOGIN ann\nSUB t\nPUB u x\nnonsense\nUNSUB t\nSUB v\n"
	p, from, to := w.dial(w.a), w.a, w.b
	for i := range len(script) {
		p.send(script[i : i+1])
		w.Abort(from)
		w.Move(from, to)
		from, to = to, from
	}
	p.session = p.wantPrefix("WELCOME ann ")
	p.want("SUBBED t", "PUBBED u 1", "ERR unknown request", "UNSUBBED t", "SUBBED v")
	p.ping(from)
	w.wantLogins(1)

	w.publish("t", "unwanted", 1)
	p.want(w.publish("v", "wanted", 1)...)
}

func TestMoveToAGatewayThatIsAhead(t *testing.T) {
	w := newWorld(t)
	p, watcher := w.login(w.a, "t"), w.login(w.b, "t")
	w.a.backbonePath.Hold()
	messages := w.publish("t", "x", 5)
	watcher.want(messages...)

	w.b.backbonePath.Hold() // its history must be enough
	w.Move(w.a, w.b)
	p.want(messages...)
	w.b.backbonePath.Release()
	p.wantNoMore("t")
}

func TestMoveToAGatewayThatIsBehind(t *testing.T) {
	w := newWorld(t)
	p := w.login(w.a, "t")
	w.b.backbonePath.Hold()
	p.want(w.publish("t", "early", 5)...)
	w.Move(w.a, w.b)
	p.ping(w.b)
	late := w.publish("t", "late", 5)
	w.b.backbonePath.Release()
	p.want(late...)
	p.wantNoMore("t")
}

func TestMoveToAGatewayThatStartedLater(t *testing.T) {
	w := newWorld(t)
	p := w.login(w.a, "t")
	w.a.backbonePath.Hold()
	messages := w.publish("t", "x", 2500)
	w.Move(w.a, w.start("c", bare))
	messages = append(messages, w.publish("t", "y", 5)...)
	p.want(messages...)
	p.wantNoMore("t")
}

func TestMessagesLostToRetentionAreNeverAGap(t *testing.T) {
	w := newWorldWith(t, 1<<20, bare)
	moved, stayed := w.login(w.a, "t"), w.login(w.b, "t")
	w.a.backbonePath.Hold()
	w.b.backbonePath.Hold()
	w.publish("t", "lost", 1)
	w.publish("u", strings.Repeat("x", 60_000), 600) // more than the router keeps, too
	w.publish("t", "kept", 1)
	backbonetest.Age(t, w.backbone, 1<<20)

	w.Move(w.a, w.start("c", bare))
	w.b.backbonePath.Break()
	for _, p := range []*peer{moved, stayed} {
		p.want("ERR slow")
		p.wantEOF()
	}
}

func TestAPubInFlightMovesAndHappensOnce(t *testing.T) {
	w := newWorld(t)
	p, watcher := w.login(w.a), w.login(w.b, "t")
	w.a.backbonePath.Hold()
	p.send("PUB t one\nPUB t two\nPING p\n")
	watcher.want("MSG t 1 one")

	w.Move(w.a, w.b)
	p.want("PUBBED t 1", "PUBBED t 2", p.pong(w.b))
	watcher.want("MSG t 2 two")
	watcher.wantNoMore("t")
}

func TestASubInFlightMoves(t *testing.T) {
	w := newWorld(t)
	p := w.login(w.a)
	w.a.backbonePath.Hold()
	w.publish("t", "before", 1)
	p.send("nonsense\nSUB t\n")
	p.want("ERR unknown request")

	w.Move(w.a, w.b)
	p.want("SUBBED t")
	p.want(w.publish("t", "after", 1)...)
	p.ping(w.b)
}

func TestALoginInFlightFinishesWhereItBegan(t *testing.T) {
	w := newWorld(t)
	calls, answer := make(chan struct{}, 100), make(chan struct{})
	w.afterLogin = func() {
		calls <- struct{}{}
		<-answer
	}
	p := w.dial(w.a)
	p.send("LOGIN ann\n")
	<-calls
	err := w.TryMove(w.a, w.b)
	if close(answer); err == nil {
		t.Fatal("it moved during the call to auth")
	}
	w.Move(w.a, w.b)
	p.session = p.wantPrefix("WELCOME ann ")
	p.ping(w.b)
	w.wantLogins(1)
}

func TestStateThatCannotBeReadIsRefused(t *testing.T) {
	future := appendNumber(nil, fieldVersion, stateVersion+1)
	for _, saved := range [][]byte{future, []byte("\xff"), appendBytes(new(state).encode(), fieldMark, appendBytes(nil, 2, "short"))} {
		if checkState(saved) == nil {
			t.Errorf("accepted %q", saved)
		}
	}
}
