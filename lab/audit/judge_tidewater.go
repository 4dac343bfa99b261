package main

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"strings"
)

type line struct {
	words []string
	at    instant
	end   int
}

// lines returns the whole lines of a transcript, each padded to six words.
func (t *transcript) lines() (all []line) {
	end := 0
	for text := range strings.Lines(string(t.bytes)) {
		if end += len(text); strings.HasSuffix(text, "\n") {
			words := append(strings.Split(text[:len(text)-1], " "), make([]string, 5)...)
			all = append(all, line{words, t.when(end), end})
		}
	}
	return all
}

// A message is what all clients together know of one PUB.
type message struct {
	topic      string
	size       int
	seq        uint64 // 0 if nobody saw it sequenced
	sent, sure instant
}

// A subscription is one connection's time on a topic.
type subscription struct {
	conn                   *conn
	topic                  string
	asked, granted, ending instant // ending is when UNSUB was sent, if UNSUBBED came
	seqs                   []uint64
	slow                   bool
}

// A push is a message's arrival at one subscriber.
type push struct {
	*message
	to *conn
	at instant
}

// A hearing checks one round's Tidewater conversations against each other.
type hearing struct {
	*verdict
	*record
	messages        map[string]*message // by payload
	subscriptions   []*subscription
	pushes          []push
	asked, welcomed int
}

// judgeTidewater returns how late each reply was, and how long after its PUBBED each MSG came.
func (v *verdict) judgeTidewater(r *record) (delays, pushes map[*conn][]delay) {
	h := &hearing{verdict: v, record: r, messages: map[string]*message{}}
	requests := map[*conn][]line{}
	for _, c := range r.conns {
		if echoes(c.port) {
			continue
		}
		requests[c] = c.sent.lines()
		for _, l := range requests[c] {
			switch l.words[0] {
			case "PUB":
				h.messages[l.words[2]] = &message{topic: l.words[1], size: len(l.words[2]), sent: l.at, sure: forever}
			case "LOGIN":
				h.asked += logins(c)
			}
		}
	}
	delays, pushes = map[*conn][]delay{}, map[*conn][]delay{}
	for c, pending := range requests {
		delays[c] = h.replay(c, pending)
	}
	v.expect("T5", h.welcomed <= r.logins && r.logins <= h.asked, "auth served %d logins for %d LOGINs and %d WELCOMEs", r.logins, h.asked, h.welcomed)
	h.judgeSubscriptions()
	for _, p := range h.pushes {
		pushes[p.to] = append(pushes[p.to], delay{p.sure, p.at - p.sure})
	}
	return delays, pushes
}

// A conversation is the state that a connection's replies must agree with.
type conversation struct {
	*conn
	session string
	lastPub uint64
	lastMsg map[string]uint64 // by topic, or under "" if all topics share one order
	topics  map[string]*subscription
}

func (h *hearing) replay(log *conn, pending []line) (delays []delay) {
	c := &conversation{conn: log, lastMsg: map[string]uint64{}, topics: map[string]*subscription{}}
	for _, l := range c.got.lines() {
		switch {
		case l.words[0] == "MSG":
			h.delivery(c, l)
		case l.words[0] == "FLUSHED" && c.proxied():
			for _, s := range c.topics {
				s.ending = c.flushed
			}
		case l.words[0] == "ERR" && l.words[1] == "slow":
			h.expect("T6", c.topics[floodTopic] != nil, "ERR slow, though it was owed little: %v", story{h.record, log})
			for _, s := range c.topics {
				s.slow = true
			}
			return delays
		case len(pending) > 0 && h.answers(c, pending[0], l):
			delays = append(delays, delay{pending[0].at, l.at - pending[0].at})
			pending = pending[1:]
		default:
			h.expect("T1", false, "unexpected %.40q at %v: %v", l.words, l.at, story{h.record, log})
			return delays
		}
	}
	h.expect("T1", c.err != nil || c.leaves || len(pending) == 0, "%d requests unanswered: %v", len(pending), story{h.record, log})
	return delays
}

var replyTo = map[string]string{"LOGIN": "WELCOME", "SUB": "SUBBED", "UNSUB": "UNSUBBED", "PUB": "PUBBED", "PING": "PONG"}

func (h *hearing) answers(c *conversation, request, reply line) bool {
	verb, name := request.words[0], request.words[1]
	if replyTo[verb] == "" {
		return reply.words[0] == "ERR"
	}
	if reply.words[0] != replyTo[verb] || reply.words[1] != name {
		return false
	}
	switch verb {
	case "LOGIN":
		c.session = reply.words[2]
		h.welcomed += logins(c.conn)
	case "SUB":
		c.topics[name] = &subscription{conn: c.conn, topic: name, asked: request.at, granted: reply.at}
		h.subscriptions = append(h.subscriptions, c.topics[name])
	case "UNSUB":
		c.topics[name].ending = request.at
		delete(c.topics, name)
	case "PUB":
		m := h.messages[request.words[2]]
		m.sure = reply.at
		seq := h.sequenced(c, m, reply)
		h.expect("T4", seq > c.lastPub, "PUBBED %d after %d: %v", seq, c.lastPub, story{h.record, c.conn})
		c.lastPub = seq
	case "PING":
		want := fmt.Sprintf("%s %d %08x", c.session, request.end, crc32.ChecksumIEEE(c.sent.bytes[:request.end]))
		got := strings.Join(reply.words[3:6], " ")
		h.expect("T2", got == want, "PONG has %s, not %s: %v", got, want, story{h.record, c.conn})
		h.expect("T2", slices.Contains(gateways, reply.words[2]), "PONG names %s", reply.words[2])
	}
	return true
}

func (h *hearing) delivery(c *conversation, l line) {
	m, s := h.messages[l.words[3]], c.topics[l.words[1]]
	if m == nil || s == nil || m.topic != s.topic {
		h.expect("T3", false, "not published, or not subscribed to: %.40q: %v", l.words, story{h.record, c.conn})
		return
	}
	seq := h.sequenced(c, m, l)
	order := ""
	if c.proxied() {
		order = s.topic
	}
	h.expect("T3", seq > c.lastMsg[order], "MSG %d after %d: %v", seq, c.lastMsg[order], story{h.record, c.conn})
	c.lastMsg[order], s.seqs = seq, append(s.seqs, seq)
	h.pushes = append(h.pushes, push{m, c.conn, l.at})
}

func (h *hearing) sequenced(c *conversation, m *message, l line) uint64 {
	seq, _ := strconv.ParseUint(l.words[2], 10, 64)
	h.expect("T4", m.seq == 0 || m.seq == seq, "one PUB is both %d and %d: %v", m.seq, seq, story{h.record, c.conn})
	m.seq = seq
	return seq
}

// judgeSubscriptions wants from each an unbroken run of its topic, between the right ends.
func (h *hearing) judgeSubscriptions() {
	byTopic, delivered := map[string][]*message{}, 0
	for m := range maps.Values(h.messages) {
		if m.seq != 0 {
			byTopic[m.topic] = append(byTopic[m.topic], m)
		}
	}
	for _, s := range h.subscriptions {
		delivered += len(s.seqs)
		first, last, behind := uint64(1<<63), uint64(0), 0
		if len(s.seqs) > 0 {
			first, last = s.seqs[0], s.seqs[len(s.seqs)-1]
		}
		for _, m := range byTopic[s.topic] {
			_, got := slices.BinarySearch(s.seqs, m.seq)
			started := m.sent > s.granted || m.seq > first
			owed := started && (m.sure < s.ending || m.seq < last)
			if owed && !got || got && m.sure < s.asked {
				h.expect("T3", false, "%s %d: delivered is %v: %v", s.topic, m.seq, got, story{h.record, s.conn})
			}
			if m.seq > last {
				behind += m.size
			}
		}
		h.expect("T6", !s.slow || behind > 4<<20, "ERR slow, at most %d bytes behind: %v", behind, story{h.record, s.conn})
	}
	h.remark("%d PUBs, %d MSGs", len(h.messages), delivered)
}
