package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// A verdict collects violations under the ids that README.md gives the promises.
type verdict struct {
	lock       sync.Mutex
	violations map[string][]string
	remarks    []string
	tooBusy    bool // even the control missed the promised stall
}

func (v *verdict) expect(id string, held bool, format string, args ...any) {
	if held {
		return
	}
	v.lock.Lock()
	defer v.lock.Unlock()
	if v.violations == nil {
		v.violations = map[string][]string{}
	}
	v.violations[id] = append(v.violations[id], fmt.Sprintf(format, args...))
}

func (v *verdict) remark(format string, args ...any) {
	v.remarks = append(v.remarks, fmt.Sprintf(format, args...))
}

// list shows the first few violations of each promise.
func (v *verdict) list(few, width int) string {
	var b strings.Builder
	for _, id := range slices.Sorted(maps.Keys(v.violations)) {
		all := v.violations[id]
		for i, text := range all[:min(few, len(all))] {
			fmt.Fprintf(&b, "     %s (%d of %d): %.*s\n", id, i+1, len(all), width, strings.ReplaceAll(text, "\n", "; "))
		}
	}
	return b.String()
}

func (v *verdict) judge(r *record) {
	v.judgeWire(r)
	v.judgeEndings(r)
	v.judgeProofs(r)
	v.judgeNotices(r)
	v.judgeTogether(r)
	v.judgeEvictions(r)
	v.judgeCallers(r)
	v.judgeLegs(r)
	delays, pushes := v.judgeTidewater(r)
	for _, c := range r.conns {
		if echoes(c.port) {
			delays[c] = v.judgeEcho(r, c)
		}
	}
	v.judgeStall(r, delays)
	v.judgeSteady(r, delays, pushes)
	v.judgeUpsets(r, delays, pushes)
}

// A story describes a connection and its senders, for a violation's text.
type story struct {
	*record
	*conn
}

func (s story) String() string {
	text := fmt.Sprintf("%s %v, %.3f to %.3f, sent %d, got %d, error %v; senders:",
		s.kind, s.local, s.dialed.Seconds(), s.ended.Seconds(), len(s.sent.bytes), len(s.got.bytes), s.err)
	all := turns(s.segments[s.local])
	return text + describe(all[max(0, len(all)-6):])
}

// An autopsy is a story that also says who was waited for: the client's bytes, or the proxy's backend.
type autopsy story

func (a autopsy) String() string {
	var longest span
	last := segment{at: a.dialed}
	for _, s := range a.during(a.conn) {
		if s.ack != last.ack {
			longest, last = longer(longest, span{from: last.at, to: s.at}), s
		}
	}
	text := fmt.Sprintf("%v; nothing new was acknowledged from %.3f to %.3f", story(a), longest.from.Seconds(), longest.to.Seconds())
	if heard := a.callers[a.local.Port()]; heard != nil {
		var slowest span
		for _, request := range heard.requests {
			slowest = longer(slowest, request)
		}
		text += fmt.Sprintf("; the backend's slowest answer took from %.3f to %.3f", slowest.from.Seconds(), slowest.to.Seconds())
	}
	return text
}

func longer(a, b span) span {
	if b.to-b.from > a.to-a.from {
		return b
	}
	return a
}

func describe(turns []turn) (text string) {
	for _, t := range turns {
		text += fmt.Sprintf(" %s %.3f-%.3f ack %d+%d", t.first.gateway, t.first.at.Seconds(), t.last.at.Seconds(), t.first.ack, t.last.ack-t.first.ack)
		if t.last.rst {
			text += " RST"
		}
	}
	return text
}
