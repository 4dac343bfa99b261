package datapath

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// wholeHeader is struct whole_header of bpf/handshake/openings.h: a TCP header, with its options.
type wholeHeader [60]byte

func (h *wholeHeader) seq() uint32    { return binary.BigEndian.Uint32(h[4:]) }
func (h *wholeHeader) ack() uint32    { return binary.BigEndian.Uint32(h[8:]) }
func (h *wholeHeader) window() uint16 { return binary.BigEndian.Uint16(h[14:]) }

// option returns nil unless h has that kind, with a value of that size.
func (h *wholeHeader) option(kind byte, size int) []byte {
	const fixed, end, padding = 20, 0, 1
	for rest := h[fixed:max(h[12]>>4*4, fixed)]; len(rest) >= 2 && rest[0] != end; {
		length := int(rest[1])
		switch {
		case rest[0] == padding:
			length = 1
		case length < 2 || length > len(rest):
			return nil
		case rest[0] == kind && length == 2+size:
			return rest[2:length]
		}
		rest = rest[length:]
	}
	return nil
}

// Opening returns the last handshake that this kernel began for f, unless that has finished or left, or a flood has pushed it out.
func (g *Gate) Opening(f steering.Flow) (_ steering.Opening, known bool) {
	var noted struct {
		Syn, SynAck wholeHeader
		Time        time.Duration
	}
	key, syn, answer := f.Key(), &noted.Syn, &noted.SynAck
	if g.objects.Openings.Lookup(&key, &noted) != nil || noted.Time == 0 || answer.ack() != syn.seq()+1 {
		return steering.Opening{}, false
	}
	t := steering.Terms{Sent: noted.Time, Seq: answer.seq() + 1, Ack: answer.ack(), Window: answer.window(), ClientWindow: syn.window()}
	t.SACK = answer.option(unix.TCPOPT_SACK_PERMITTED, 0) != nil
	if mss := syn.option(unix.TCPOPT_MAXSEG, 2); mss != nil {
		t.ClientMSS = binary.BigEndian.Uint16(mss)
	}
	if own, clients := answer.option(unix.TCPOPT_WINDOW, 1), syn.option(unix.TCPOPT_WINDOW, 1); own != nil && clients != nil {
		t.Scale, t.ClientScale = own[0], clients[0]
	}
	if stamps := answer.option(unix.TCPOPT_TIMESTAMP, 8); stamps != nil {
		t.Timestamps, t.Clock = true, binary.BigEndian.Uint32(stamps)
	}
	o := steering.Opening{Flow: f, Terms: t}
	// A repeated SYN can draw a cookie that has left. If that left again, two gateways could finish it.
	var moved movedOpening
	if g.objects.MovedOpenings.Lookup(keyOf(openingKey(o.Key())), &moved) == nil && moved.Forgotten != 0 {
		return steering.Opening{}, false
	}
	return o, true
}

// openingKey uses the word that is zero in a flow's own key.
func openingKey(k steering.OpeningKey) steering.FlowKey {
	key := k.Flow.Key()
	binary.BigEndian.PutUint32(key[flowKeySize-4:], k.Seq)
	return key
}

// cookieLife outlasts the two minutes for which Linux takes a SYN cookie.
const cookieLife = 130 * time.Second

// A movedOpening is struct moved_opening of bpf/handshake/openings.h.
type movedOpening struct {
	steering.Terms
	Forgotten time.Duration
}

// movedIndex spares a walk of the map moved_openings.
type movedIndex struct {
	size      int
	forgotten []forgottenOpening // the oldest first
}

type forgottenOpening struct {
	key steering.FlowKey
	at  time.Duration
}

func (g *Gate) putOpening(key steering.FlowKey, o movedOpening) error {
	isNew := errors.Is(g.objects.MovedOpenings.Lookup(keyOf(key), new(movedOpening)), ebpf.ErrKeyNotExist)
	err := putInTrie(g.objects.MovedOpenings, keyOf(key), o)
	if err == nil && isNew {
		g.moved.size++
	}
	return err
}

// KeepOpening keeps the answer to another gateway's handshake from the kernel, and has [Gate.Acknowledged] report it.
func (g *Gate) KeepOpening(o steering.Opening) error {
	byClient := openingKey(steering.OpeningKey{Flow: o.Flow, Seq: o.Ack})
	if err := errors.Join(
		g.objects.MovedByClient.Put(byClient, binary.BigEndian.AppendUint32(nil, o.Seq)),
		g.putOpening(openingKey(o.Key()), movedOpening{Terms: o.Terms}),
	); err != nil {
		return fmt.Errorf("keep the handshake of %v: %w", o.Flow, err)
	}
	return nil
}

// ForgetOpening undoes [Gate.KeepOpening], at now on CLOCK_MONOTONIC. If the handshake began here, the kernel is not given it back.
func (g *Gate) ForgetOpening(k steering.OpeningKey, now time.Duration) error {
	if own, known := g.Opening(k.Flow); known && own.Seq == k.Seq {
		_ = g.objects.Openings.Delete(k.Flow.Key()) // it may have just gone
	}
	if err := g.putOpening(openingKey(k), movedOpening{Forgotten: now}); err != nil {
		return fmt.Errorf("forget the handshake of %v: %w", k.Flow, err)
	}
	g.moved.forgotten = append(g.moved.forgotten, forgottenOpening{openingKey(k), now})
	return nil
}

// RoomForOpenings returns for how many more flows [Gate.KeepOpening] may be called. A forgotten handshake takes
// up room until its cookie has expired. Half of the map is left over, since a flow may have several.
func (g *Gate) RoomForOpenings(now time.Duration) int {
	m := &g.moved
	for ; len(m.forgotten) > 0 && now >= m.forgotten[0].at+cookieLife; m.forgotten = m.forgotten[1:] {
		var o movedOpening
		old := m.forgotten[0]
		unchanged := g.objects.MovedOpenings.Lookup(keyOf(old.key), &o) == nil && o.Forgotten == old.at // else it has come back since
		if unchanged && g.objects.MovedOpenings.Delete(keyOf(old.key)) == nil {
			m.size--
		}
	}
	return int(g.objects.MovedOpenings.MaxEntries())/2 - m.size
}

// KeptOpenings returns what [Gate.KeepOpening] has kept. If an earlier process called that, this must come first.
func (g *Gate) KeptOpenings() (all []steering.Opening, err error) {
	g.moved = movedIndex{}
	err = forEachInTrie(g.objects.MovedOpenings, func(key steering.FlowKey, o movedOpening) {
		if g.moved.size++; o.Forgotten == 0 {
			all = append(all, steering.Opening{Flow: key.Flow(), Terms: o.Terms})
		} else {
			g.moved.forgotten = append(g.moved.forgotten, forgottenOpening{key, o.Forgotten})
		}
	})
	slices.SortFunc(g.moved.forgotten, func(a, b forgottenOpening) int { return cmp.Compare(a.at, b.at) })
	return all, err
}

// Acknowledged returns those of them whose clients have answered since the last call.
func (g *Gate) Acknowledged() []steering.OpeningKey { return takeOpenings(g.objects.Acknowledged) }

// ResetOpenings returns those that their clients have reset since the last call. No answer to one is reported again.
func (g *Gate) ResetOpenings() []steering.OpeningKey { return takeOpenings(g.objects.ResetOpenings) }

func takeOpenings(queue *ebpf.Map) (all []steering.OpeningKey) {
	var key steering.FlowKey
	for len(all) < int(queue.MaxEntries()) && queue.LookupAndDelete(nil, &key) == nil {
		all = append(all, steering.OpeningKey{Flow: key.Flow(), Seq: binary.BigEndian.Uint32(key[flowKeySize-4:])})
	}
	return all
}
