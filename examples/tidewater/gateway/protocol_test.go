package gateway

import (
	"strings"
	"testing"
)

func TestLoginComesFirstAndOnce(t *testing.T) {
	w := newWorld(t)
	p := w.dial(w.a)
	p.send("PING p\nSUB t\nUNSUB t\nPUB t x\n")
	p.want("ERR login first", "ERR login first", "ERR login first", "ERR login first")
	w.wantLogins(0)

	p.login()
	p.send("LOGIN bob\n")
	p.want("ERR already logged in")
	p.ping(w.a)
	w.wantLogins(1)
	if other := w.login(w.a); other.session == p.session {
		t.Error("two logins share a session")
	}
}

func TestBadRequestsAreCountedAndRefused(t *testing.T) {
	w := newWorld(t)
	p := w.login(w.a, strings.Repeat("azAZ09_-", 8))
	for _, line := range []string{
		"", " ", "HELLO x", "ping p", "PING", "PING ", "PING a b", "PING  a", "PING a\r", "SUB a.b", "SUB é",
		"SUB \xff", "UNSUB *", "SUB " + strings.Repeat("a", 65), "PUB", "PUB t", "PUB  x", "PUB a>b x", "LOGIN",
	} {
		p.send(line + "\n")
		if got := p.read(); !strings.HasPrefix(got, "ERR ") {
			t.Errorf("%q was answered with %q", line, got)
		}
	}
	p.ping(w.a)
}

func TestPipelinedRepliesKeepTheirOrder(t *testing.T) {
	w := newWorld(t)
	p := w.dial(w.a)
	p.send("LOGIN ann\nPUB x 1\nPUB y 2\nPUB . 3\nPUB x 4\nSUB t\nSUB t\nUNSUB u\nPING p\n")
	p.session = p.wantPrefix("WELCOME ann ")
	p.want("PUBBED x 1", "PUBBED y 2", "ERR bad name", "PUBBED x 3", "SUBBED t", "SUBBED t", "UNSUBBED u", p.pong(w.a))
}

func TestPayloadsReachEveryGatewayUnchanged(t *testing.T) {
	w := newWorld(t)
	near, far, other := w.login(w.a, "t", "t"), w.login(w.b, "t"), w.login(w.b, "u")
	publisher := w.login(w.a)
	for _, payload := range []string{"x", "", " two  words ", "\x00\xff\r", strings.Repeat("x", maxLine-len("PUB t \n"))} {
		messages := publisher.publish("t", payload, 2)
		near.want(messages...)
		far.want(messages...)
	}
	near.wantNoMore("t")
	other.wantNoMore("u")
}

func TestSubIgnoresWhatALaggingGatewayHasYetToSee(t *testing.T) {
	w := newWorld(t)
	p, publisher := w.login(w.a), w.login(w.b)
	w.a.backbonePath.Hold()
	publisher.publish("t", "before", 1)
	p.send("SUB t\n")
	publisher.publish("u", "meanwhile", 1)
	w.a.backbonePath.Release()
	p.want("SUBBED t")
	p.want(publisher.publish("t", "after", 1)...)
}

func TestSubAndUnsubAreExactWithinAPipeline(t *testing.T) {
	w := newWorld(t)
	p := w.login(w.a)
	p.send("SUB u\nPUB t before\nSUB t\nPUB t during\nUNSUB t\nPUB t after\nUNSUB u\n")
	p.want("SUBBED u", "PUBBED t 1", "SUBBED t")
	if got := p.read() + "," + p.read(); got != "PUBBED t 2,MSG t 2 during" && got != "MSG t 2 during,PUBBED t 2" {
		t.Fatalf("got %q", got)
	}
	p.want("UNSUBBED t", "PUBBED t 3", "UNSUBBED u")
}

func TestUnsubFirstDeliversWhatWasPublished(t *testing.T) {
	w := newWorld(t)
	p := w.login(w.a, "t")
	w.a.backbonePath.Hold()
	messages := w.login(w.b).publish("t", "x", 3)
	p.send("UNSUB t\n")
	w.a.backbonePath.Break()
	p.want(messages...)
	p.want("UNSUBBED t")
}

func TestTopicsAreLimited(t *testing.T) {
	w := newWorld(t)
	p := w.login(w.a)
	var requests string
	var replies []string
	for n := range maxTopics {
		topic := strings.Repeat("a", n/32+1) + strings.Repeat("b", n%32+1)
		requests, replies = requests+"SUB "+topic+"\n", append(replies, "SUBBED "+topic)
	}
	p.send(requests + "SUB more\n")
	p.want(append(replies, "ERR too many topics")...)
	w.Move(w.a, w.b)
	p.want(w.login(w.a).publish("aab", "x", 1)...)
}

func TestALongLineEndsTheConnection(t *testing.T) {
	w := newWorld(t)
	for _, length := range []int{maxLine + 1, 20 * maxLine} {
		p := w.login(w.a)
		p.send("SUB t\nPUB t " + strings.Repeat("x", length-len("PUB t \n")) + "\nPING p\n")
		p.want("SUBBED t", "ERR line too long")
		p.wantEOF()
	}
}

func TestAHalfClosedClientGetsWhatItIsOwed(t *testing.T) {
	w := newWorld(t)
	p := w.login(w.a, "t")
	w.a.backbonePath.Hold()
	messages := w.login(w.b).publish("t", "x", 3)
	p.send("PING p\n")
	pong := p.pong(w.a)
	p.send("PING unfinished")
	p.closeWrite()
	p.want(pong)
	w.a.backbonePath.Break()
	p.want(messages...)
	p.wantEOF()
}

func TestLoginIsRetriedWhenItsAnswerIsLost(t *testing.T) {
	w := newWorld(t)
	lose := make(chan func(), 1)
	lose <- w.a.authPath.Break
	close(lose)
	w.afterLogin = func() {
		if f := <-lose; f != nil {
			f()
		}
	}
	w.login(w.a).ping(w.a)
	w.wantLogins(1)
}

func TestASilentBackboneIsRedialled(t *testing.T) {
	w := newWorld(t)
	p, watcher := w.login(w.a), w.login(w.b, "t")
	w.a.backbonePath.Silence()
	p.publish("t", "x", 1)
	watcher.want("MSG t 1 x")
	watcher.wantNoMore("t")
}
