package main

import (
	"bytes"
	"slices"
	"strings"

	"github.com/coder/websocket"
)

// logins is how many calls to the auth service one LOGIN of c's makes.
func logins(c *conn) int {
	if c.proxied() {
		return 0
	}
	return 1
}

// judgeCallers holds what the proxies' backend heard to what their clients sent.
func (v *verdict) judgeCallers(r *record) {
	for _, c := range r.conns {
		heard := r.callers[c.local.Port()]
		if !c.proxied() || heard == nil {
			v.expect("X1", !c.proxied() || len(c.got.bytes) == 0 && !c.leaves, "the backend never heard of %v", story{r, c})
			continue
		}
		v.expect("X1", heard.opens <= 1, "it was opened %d times: %v", heard.opens, story{r, c})
		v.expect("X1", heard.follows(c.sent.bytes, 0, heard.doubts), "the backend got %d bytes that are not what was sent: %v", len(heard.lines), story{r, c})
		v.expect("X1", len(heard.doubts) == 0 || c.err != nil || c.leaves, "the backend was told of a doubt, and its client was not: %v", story{r, c})
		v.expect("X6", !c.leaves || len(heard.lines) == len(c.sent.bytes), "the backend got only %d bytes: %v", len(heard.lines), story{r, c})
		v.expect("X1", c.err != nil || c.leaves || heard.left == 0 || heard.left > c.flushed, "the backend was told at %v that it had left: %v", heard.left, story{r, c})
	}
}

// follows reports whether c's lines, from that offset on, are the start of sent. They may lack only lines that were declared in doubt.
func (c *caller) follows(sent []byte, from int, doubts []doubt) bool {
	if len(doubts) == 0 {
		return bytes.HasPrefix(sent, c.lines[from:])
	}
	d := doubts[0]
	sent, found := bytes.CutPrefix(sent, c.lines[from:d.at])
	for missing := 0; found && missing <= d.events; missing++ {
		if c.follows(sent, d.at, doubts[1:]) {
			return true
		}
		_, sent, found = bytes.Cut(sent, []byte("\n"))
	}
	return false
}

// backendFailed reports whether c ended as the proxy's guide allows: with 502 if it came while
// the backend was stopped, or with 1011 if the backend crashed while it had a request of c's.
func (r *record) backendFailed(c *conn) bool {
	if len(c.got.bytes) == 0 && strings.Contains(c.err.Error(), "got 502") {
		return slices.ContainsFunc(r.stops, func(s span) bool {
			return (s.gateway == "" || s.gateway == r.lastWord(c).gateway) && s.from <= c.ended && c.dialed <= s.to
		})
	}
	heard := r.callers[c.local.Port()]
	return heard != nil && websocket.CloseStatus(c.err) == websocket.StatusInternalError &&
		slices.ContainsFunc(heard.requests, func(request span) bool { return slices.ContainsFunc(r.crashes, request.overlaps) })
}
