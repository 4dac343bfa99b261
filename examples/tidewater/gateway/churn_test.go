package gateway

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

// Clients pipeline PUBs and PINGs, and subscribe to one another, while they are
// moved back and forth after every few replies.
func TestConversationsSurviveConstantMoves(t *testing.T) {
	w := newWorld(t)
	const clients, rounds = 4, 400
	var peers []*peer
	for range clients {
		peers = append(peers, w.login(w.a, "t"))
	}
	transcripts := make([][]string, clients)
	moveNow := make(chan struct{})
	var talking sync.WaitGroup
	for i, p := range peers {
		talking.Go(func() { transcripts[i] = converse(p, i, rounds, clients*rounds*2, moveNow) })
	}
	go func() {
		talking.Wait()
		close(moveNow)
	}()
	from, to := w.a, w.b
	for range moveNow {
		w.Move(from, to)
		from, to = to, from
	}

	for _, transcript := range transcripts[1:] {
		if fmt.Sprint(transcript) != fmt.Sprint(transcripts[0]) {
			t.Error("subscribers disagree")
		}
	}
}

// converse checks a client's replies, and returns the messages that it got.
func converse(p *peer, id, rounds, total int, moveNow chan<- struct{}) (messages []string) {
	var script string
	var replies []string // the end of each; for a PUB, its payload
	for n := range rounds {
		script += p.tally(fmt.Sprintf("PUB t %d.%d.a\nPUB t %d.%d.b\nPING p\n", id, n, id, n))
		replies = append(replies, fmt.Sprintf("%d.%d.a", id, n), fmt.Sprintf("%d.%d.b", id, n),
			fmt.Sprintf(" %s %d %08x", p.session, p.count, p.crc))
	}
	go p.Write([]byte(script)) //nolint:errcheck // a failure shows as missing replies

	var promised []string
	for len(replies) > 0 || len(messages) < total {
		line := p.read()
		if strings.HasPrefix(line, "MSG ") {
			if messages = append(messages, line); !strings.HasPrefix(line, fmt.Sprintf("MSG t %d ", len(messages))) {
				p.t.Errorf("message %d is %q", len(messages), line)
			}
			continue
		}
		if seq, ok := strings.CutPrefix(line, "PUBBED t "); ok {
			promised = append(promised, "MSG t "+seq+" "+replies[0])
		} else if !strings.HasSuffix(line, replies[0]) {
			p.t.Errorf("got %q, want ...%q", line, replies[0])
		}
		if replies = replies[1:]; len(replies)%10 == 0 {
			moveNow <- struct{}{}
		}
	}
	if !isSubsequence(promised, messages) {
		p.t.Errorf("client %d's PUBs did not arrive in order under their numbers", id)
	}
	return messages
}

func isSubsequence(part, whole []string) bool {
	for _, line := range whole {
		if len(part) > 0 && part[0] == line {
			part = part[1:]
		}
	}
	return len(part) == 0
}
