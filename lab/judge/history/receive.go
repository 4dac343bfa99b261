package history

import (
	"bytes"
	"strconv"
	"strings"
	"time"
)

var space = []byte{' '}

// Receive checks a line, without its newline, that the application had at now.
// It returns the delivery's delay.
func (h *History) Receive(line []byte, now time.Duration) time.Duration {
	if rest, ok := bytes.CutPrefix(line, []byte("MSG ")); ok {
		return h.message(line, rest, now)
	}
	return h.reply(line, now)
}

func (h *History) message(line, rest []byte, now time.Duration) time.Duration {
	topic, rest, _ := bytes.Cut(rest, space)
	number, payload, _ := bytes.Cut(rest, space)
	sub := &h.feed
	if string(topic) == h.own.stream.Topic {
		sub = &h.own
	}
	if !sub.active || string(topic) != sub.stream.Topic {
		h.wrong(line, "not subscribed")
		return 0
	}
	seq, err := strconv.ParseUint(string(number), 10, 64)
	index, ok := h.plan.Identify(sub.stream, payload)
	if err != nil || !ok {
		h.wrong(line, "nobody published that")
		return 0
	}
	if sub == &h.own {
		return h.echo(line, index, seq, now)
	}
	return h.update(line, index, seq, now)
}

func (h *History) update(line []byte, index int, seq uint64, now time.Duration) time.Duration {
	if h.midway {
		h.midway, h.feedFrom, h.feedNext = false, min(h.feedFrom, index), min(h.feedNext, index)
	}
	e := h.feed.stream.At(index)
	switch {
	case e.Due > now:
		h.wrong(line, "it has not been published yet")
		return 0
	case index < h.feedNext:
		h.repeated(line)
		return 0
	}
	for ; h.feedNext < index; h.feedNext++ {
		h.missUpdate(h.feedNext, now)
	}
	h.feedNext++
	h.checkRises(&h.feed, line, seq)
	return h.deliver(h.oneWay(e.Due), now, e.Size)
}

func (h *History) echo(line []byte, index int, seq uint64, now time.Duration) time.Duration {
	if h.adopt(index) {
		h.checkRises(&h.own, line, seq)
		return 0
	}
	for len(h.echoes) > 0 && h.echoes[0].index < index {
		h.miss(h.echoes[0].due, now, "the MSG of a PUB")
		h.echoes = h.echoes[1:]
	}
	if len(h.echoes) == 0 || h.echoes[0].index != index {
		h.repeated(line)
		return 0
	}
	r := h.echoes[0]
	h.echoes = h.echoes[1:]
	h.checkRises(&h.own, line, seq)
	if !r.agree(seq) {
		h.wrong(line, "PUBBED gave another seq")
	}
	return h.deliver(r.due, now, h.own.stream.At(index).Size)
}

func (h *History) checkRises(sub *subscription, line []byte, seq uint64) {
	if seq <= sub.lastSeq {
		h.wrong(line, "seq did not rise")
	}
	sub.lastSeq = seq
}

func (h *History) repeated(line []byte) {
	h.Repeated++
	h.note("got %.80q again, or out of order", line)
}

func (h *History) reply(line []byte, now time.Duration) time.Duration {
	if len(line) > 0 && string(line) == h.lastReply {
		h.repeated(line)
		return 0
	}
	h.lastReply = string(line)
	if len(h.replies) == 0 {
		h.wrong(line, "nothing was asked")
		return 0
	}
	r := h.replies[0]
	h.replies = h.replies[1:]
	if rest, ok := strings.CutPrefix(h.lastReply, r.prefix); !ok || !h.accept(r, rest) {
		h.wrong(line, "want "+r.prefix+"... "+h.session+" "+r.suffix)
	}
	return h.deliver(r.due, now, r.size)
}

// accept checks the part of a reply that could not be known in advance.
func (h *History) accept(r *request, rest string) bool {
	switch r.verb {
	case "LOGIN":
		h.session = rest
		return rest != "" && !strings.Contains(rest, " ")
	case "PING":
		gateway, state, _ := strings.Cut(rest, " ")
		h.servedBy(gateway)
		return state == h.session+" "+r.suffix
	case "PUB":
		seq, err := strconv.ParseUint(rest, 10, 64)
		return err == nil && r.agree(seq)
	default:
		return rest == ""
	}
}

func (h *History) servedBy(gateway string) {
	switch {
	case h.Gateway == "":
		h.Home = gateway
	case h.Gateway != gateway:
		h.Moves++
	}
	h.Gateway = gateway
}

// agree checks that PUBBED and MSG give the same seq, whichever comes first.
func (r *request) agree(seq uint64) bool {
	if r.seq == 0 {
		r.seq = seq
	}
	return r.seq == seq
}
