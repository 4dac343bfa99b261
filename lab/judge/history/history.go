package history

import (
	"errors"
	"math"
	"os"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/lab/load/workload"
)

// Untimed is the due time of a request that is checked but not measured, such
// as the last PINGs, which every connection sends at once.
const Untimed time.Duration = -1

// A History composes a connection's requests, and so knows every byte that must
// come back. It is not safe for concurrent use.
type History struct {
	Record
	plan *workload.Plan
	path time.Duration // the round trip and jitter, which are no part of a delay

	session   string
	sentBytes int
	sentCRC   uint32
	replies   []*request // awaited, in order
	lastReply string

	own     subscription // the client's own topic, on which it hears its PUBs
	echoes  []*request   // PUBs whose MSG is awaited, in order
	orphans [][]*request // those of each connection that was hung up

	feed     subscription
	feedFrom int // the first update that is owed; the feed is silent until Begin
	feedNext int
	excused  int  // updates before this one may have been lost in an outage
	midway   bool // it joined a running feed, and has yet to learn where
}

type subscription struct {
	stream  workload.Stream
	active  bool
	lastSeq uint64
}

// New begins the history of a connection over a path with that round trip.
func New(plan *workload.Plan, client int, role Role, path time.Duration) *History {
	requests := plan.Requests
	switch role {
	case Busy:
		requests = plan.Pings
	case Echoer:
		requests = plan.Echoes
	}
	return &History{
		Record: Record{Client: client, Role: role},
		plan:   plan,
		path:   path,
		own:    subscription{stream: requests(client)},
	}
}

// Requests is the stream of PINGs and PUBs that this client is to send.
func (h *History) Requests() workload.Stream { return h.own.stream }

// Begin says that the traffic starts at t, and makes the present gateway Home.
func (h *History) Begin(t time.Duration) {
	h.Home, h.Moves = h.Gateway, 0
	if h.feed.active {
		h.feedFrom = h.feed.stream.First(t)
		h.feedNext = h.feedFrom
	}
}

// FollowMidway is like Follow, while the traffic runs. The feed may start at any
// update, until Joined.
func (h *History) FollowMidway() []byte {
	h.midway, h.feedFrom, h.feedNext = true, math.MaxInt, math.MaxInt
	return h.Follow()
}

// Joined says that FollowMidway was answered by t, so that all later updates are owed.
func (h *History) Joined(t time.Duration) {
	if h.midway {
		h.Begin(t)
	}
}

// Answered reports whether every request has had all that it is owed.
func (h *History) Answered() bool { return len(h.replies) == 0 && len(h.echoes) == 0 }

// Complete reports whether everything due before end has arrived.
func (h *History) Complete(end time.Duration) bool {
	return h.Answered() && (!h.feed.active || max(h.feedNext, h.excused) >= h.feed.stream.First(end))
}

// Step records something other than a line that took that many round trips,
// such as connecting, and returns its delay.
func (h *History) Step(due, now time.Duration, roundTrips int) time.Duration {
	h.offer(due, 0)
	return h.deliver(due+time.Duration(roundTrips-1)*h.path, now, 0)
}

// Sending records that a request which was due is only now being written.
func (h *History) Sending(due, now time.Duration) {
	r := h.round(h.plan.RoundOf(now))
	r.Lateness = max(r.Lateness, now-due)
}

// End records how the connection ended. Only the first ending counts.
func (h *History) End(how Ending, cause error) {
	if h.Ending != Open {
		return
	}
	h.Ending, h.TimedOut = how, errors.Is(cause, os.ErrDeadlineExceeded) || h.NeverConnected && os.IsTimeout(cause)
	h.Unreachable = errors.Is(cause, syscall.EHOSTUNREACH) || errors.Is(cause, syscall.ENETUNREACH)
	if cause != nil {
		h.note("%v", cause)
	}
}

// Finish closes the books at now on traffic that stopped at end. What is still
// owed is missing, and counts as delayed until now, so that losing a connection
// can never improve the percentiles.
func (h *History) Finish(end, now time.Duration) Record {
	skipped := h.Missing
	for _, r := range append(h.replies, h.echoes...) {
		h.miss(r.due, now, "the answer to "+r.verb)
	}
	h.replies, h.echoes = nil, nil
	if h.feed.active {
		for i := h.feedFrom; i < h.feed.stream.First(end); i++ {
			e := h.feed.stream.At(i)
			h.offer(e.Due, e.Size)
			if i >= h.feedNext {
				h.missUpdate(i, now)
			}
		}
	}
	h.Owed = h.Missing - skipped
	return h.Record
}

// oneWay is the due time of an update as if it had made a whole round trip.
// Publishers are beside the fleet, so it crosses the path only once.
func (h *History) oneWay(due time.Duration) time.Duration { return due - h.path/2 }

func (h *History) missUpdate(index int, now time.Duration) {
	if index < h.excused && h.Ending == Open {
		h.Lost++
		return
	}
	h.miss(h.oneWay(h.feed.stream.At(index).Due), now, "an update on "+h.feed.stream.Topic)
}

func (h *History) miss(due, now time.Duration, what string) {
	h.Missing++
	h.note("%s never arrived", what)
	h.delay(due, now)
}

func (h *History) offer(due time.Duration, size int) {
	if due != Untimed {
		h.round(h.plan.RoundOf(due)).Offered.Add(Volume{1, size})
	}
}

func (h *History) deliver(due, now time.Duration, size int) time.Duration {
	if due != Untimed {
		h.round(h.plan.RoundOf(now)).Got.Add(Volume{1, size})
	}
	delay := h.delay(due, now)
	if delay > time.Second {
		h.stalled(Stall{now - delay, now})
	}
	return delay
}

func (h *History) delay(due, now time.Duration) time.Duration {
	if due == Untimed {
		return 0
	}
	delay := max(0, now-due-h.path)
	r := h.round(h.plan.RoundOf(now))
	r.Worst = max(r.Worst, delay)
	return delay
}
