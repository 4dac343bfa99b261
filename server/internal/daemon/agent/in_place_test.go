package agent

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	wl "github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/peek"
)

// sights is a kernel that says the same of each socket, by its cookie.
type sights struct {
	host.Quiet
	facts map[uint64]peek.Facts
}

func (k sights) Read(sockets []peek.Socket, _ uint64) error {
	for i := range sockets {
		sockets[i].Facts = k.facts[sockets[i].Cookie]
	}
	return nil
}

// An askedLink passes on each batch that is sent.
type askedLink struct {
	host.Link
	hear func(*wl.Batch)
}

func (l askedLink) SendBatch(b *wl.Batch) error { l.hear(b); return nil }

const someUser = 500

func keptSocket(cookie uint64) *socket {
	flow := steering.NewFlow(netip.AddrPortFrom(netip.MustParseAddr("192.0.2.9"), uint16(cookie)), netip.MustParseAddrPort("192.0.2.1:443"))
	return &socket{id: socketID(443, cookie), flow: flow, fd: wl.NoFD, kept: true, user: someUser, cargo: &wl.Cargo{Untouched: true}}
}

func TestAWorkerMustLendWhatTheKernelDoesNotShowToBeItsOwnAndQuiet(t *testing.T) {
	quiet := peek.Facts{Condition: peek.Quiet, User: someUser}
	ops := socketOps{quiet: sights{facts: map[uint64]peek.Facts{
		1: quiet, 2: {Condition: peek.Busy, User: someUser}, 3: {}, 4: {Condition: peek.Quiet, User: someUser + 1}, 5: quiet, 6: quiet, 7: quiet,
	}}}
	var groups []*socket
	for cookie := range uint64(7) {
		groups = append(groups, keptSocket(cookie+1))
	}
	groups[4].cargo.Untouched = false
	groups[5].cargo.Unflushed = []byte("more")
	groups[6].legs = []*socket{keptSocket(2)}

	var asked []uint64
	w := &worker{port: 443, pending: new(pending)}
	w.link = askedLink{hear: func(b *wl.Batch) {
		for _, e := range b.Entries {
			asked = append(asked, e.Socket)
		}
		w.pending.end()
	}}
	unlent := ops.readInPlace(1, groups, slices.Repeat([]*worker{w}, len(groups)), time.Hour)
	if want := []uint64{2, 3, 4, 5, 6, 7}; !slices.Equal(asked, want) {
		t.Errorf("it was asked for %v, not %v", asked, want)
	}
	for i := range groups {
		if unlent[i].Given() != (i > 0) {
			t.Errorf("group %d failed with %q", i+1, unlent[i].Text)
		}
	}
}

func TestALoanAfterAllMustBeWhatWasAskedFor(t *testing.T) {
	ops := socketOps{errands: &errands{}}
	for name, change := range map[string]func(*answer){
		"":                   func(*answer) {},
		"another connection": func(a *answer) { a.lent.flow = keptSocket(2).flow },
		"a leg too many":     func(a *answer) { a.lent.legs = []*socket{keptSocket(2)} },
		"huge queues":        func(a *answer) { a.size = maxSurprise + 1 },
		"a refusal":          func(a *answer) { a.lent, a.declined = nil, declinedBecause("no") },
	} {
		a := &answer{lent: keptSocket(1)}
		a.lent.kept = false
		change(a)
		if why := ops.takeDescriptors(keptSocket(1), a); why.Given() != (name != "") {
			t.Errorf("with %q it failed with %q", name, why.Text)
		}
	}
}

func TestOnlyTheFirstReplyToARequestThatIsPendingCounts(t *testing.T) {
	w := &worker{pending: new(pending), link: askedLink{hear: func(*wl.Batch) {}}}
	lends := requests{step: wl.StepLend, handoff: 1}
	for _, id := range []handoff.SocketID{1, 2, 3} {
		lends.add(w, id)
	}
	lends.add(nil, 4) // whose worker has left
	lends.send()
	key := lends.key()
	for i, reply := range []struct {
		key    requestKey
		socket handoff.SocketID
		taken  bool
	}{
		{key, 3, true}, {key, 3, false}, {key, 4, false}, {requestKey{2, key.reply}, 1, false}, {requestKey{1, wl.StepReleased}, 1, false}, {key, 1, true},
	} {
		if w.pending.take(reply.key, answer{socket: reply.socket}) != reply.taken {
			t.Errorf("reply %d should have been taken: %v", i, reply.taken)
		}
	}
	if lends.await(0); w.pending.take(key, answer{socket: 2}) {
		t.Error("a late reply was taken")
	}
	for id, came := range map[handoff.SocketID]bool{1: true, 2: false, 3: true} {
		if a, asked := lends.replyFor(w, id); !asked || (a != nil) != came {
			t.Errorf("socket %d has the reply %v", id, a)
		}
	}
}
