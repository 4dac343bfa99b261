package wire

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// EncodeMessage is the inverse of [DecodeMessage].
func EncodeMessage(m handoff.Message) *Envelope {
	env := &Envelope{From: EncodePeer(m.From), To: EncodePeer(m.To), Id: uint64(m.ID)}
	switch b := m.Body.(type) {
	case handoff.Offer:
		env.Receipts = !b.NoReceipt
		services, openPorts := encodeServices(b.Services)
		env.Body = &Envelope_Offer{&Offer{
			Claims: encodeClaims(b.Claims), FollowUp: b.FollowUp, Patient: b.Patient, AllServices: b.AllServices,
			Demand: each(b.Demand, encodeDemand), Services: services, OpenPorts: openPorts,
		}}
	case handoff.Admit:
		env.Body, env.Floor, env.ExtraNs = &Envelope_Admit{uint64(b.Handoff)}, uint32(b.Floor), int64(b.Extra)
		env.Room, env.Receipts = uint32(b.Room), !b.NoReceipt
	case handoff.Refuse:
		env.Body = &Envelope_Refuse{&Refuse{Reason: EncodeReason(b.Reason), Owner: b.Owner.AsSlice(), Epoch: uint32(b.Epoch), Disowned: b.Disowned}}
	case handoff.Prepare:
		env.Body = &Envelope_Prepare{encodePrepare(b)}
	case handoff.Vote:
		env.Body = &Envelope_Vote{&Vote{
			Refused: each(b.Refused, func(r handoff.Refusal) *Refusal {
				return &Refusal{Flow: encodeFlow(r.Flow), Reason: EncodeReason(r.Reason)}
			}),
		}}
	case handoff.Decision:
		env.Body = &Envelope_Commit{b.Commit}
	case handoff.Ack:
		env.Body = &Envelope_Ack{&Empty{}}
	case handoff.Receipt:
		env.Body = &Envelope_Receipt{&Receipt{Served: uint32(b.Served), Ended: uint32(b.Ended), Unconfirmed: uint32(b.Unconfirmed), Why: EncodeReason(b.Why)}}
	case handoff.Query:
		env.Body = &Envelope_Query{&Empty{}}
	case handoff.Recall:
		env.Body = &Envelope_Recall{encodeClaims([]steering.Claim{b.Claim})}
	case handoff.List:
		env.Body = &Envelope_List{&List{
			Claim: encodeClaims([]steering.Claim{b.Claim}), Superseded: each(b.Superseded, encodeFlow), Rivals: each(b.Rivals, encodeFlow),
		}}
	case handoff.Held:
		env.Body = &Envelope_Held{&Held{
			Claim: encodeClaims([]steering.Claim{b.Claim}), Reclaim: b.Reclaim, Flows: each(b.Flows, encodeHeldFlow), Ended: each(b.Ended, encodeEnded),
		}}
	}
	return env
}

func encodeDemand(d handoff.Demand) *Demand {
	return &Demand{Port: uint32(d.Port), Conns: uint32(d.Conns), Vip: d.VIP.AsSlice(), User: d.User, Bound: d.Bound, Wildcard: d.Wildcard}
}

func encodeHeldFlow(h handoff.HeldFlow) *HeldFlow {
	return &HeldFlow{Flow: encodeFlow(h.Flow), State: uint32(h.State), AgeNs: int64(h.Age), Hearing: uint32(h.Hearing), Oldest: h.Oldest}
}

func encodeConn(c handoff.Conn) *Conn {
	out := &Conn{Flows: encodeFlow(c.Flow), Epoch: uint32(c.Epoch), Snapshot: c.Snapshot, Wildcard: c.Wildcard}
	for _, leg := range c.Legs {
		out.Flows = append(out.Flows, encodeFlow(leg)...)
	}
	if c.Service.IsValid() {
		out.Service = c.Service.String()
	}
	return out
}

func encodePrepare(p handoff.Prepare) *Prepare {
	return &Prepare{
		WaitedNs: int64(p.Waited),
		Conns:    each(p.Conns, encodeConn),
		Stragglers: each(p.Stragglers, func(s handoff.Straggler) *Straggler {
			return &Straggler{Flow: encodeFlow(s.Flow), Epoch: uint32(s.Epoch), Holder: s.Holder.AsSlice()}
		}),
		Quiet: each(p.Quiet, func(q handoff.Quiet) *Quiet {
			return &Quiet{Bucket: uint32(q.Bucket), Holders: each(q.Holders, EncodePeer)}
		}),
		Ended: each(p.Ended, encodeEnded), Earlier: each(p.Earlier, encodeEnded), Openings: each(p.Openings, encodeOpening),
	}
}

func encodeOpening(o steering.Opening) *Opening {
	terms, _ := binary.Append(nil, binary.BigEndian, o.Terms) // every field has a fixed size
	return &Opening{Flow: encodeFlow(o.Flow), Terms: terms}
}

func encodeEnded(e handoff.Ended) *Ended {
	return &Ended{Flow: encodeFlow(e.Flow), ForNs: int64(e.For), Seq: e.Seq, Ack: e.Ack, Clock: e.Clock}
}

// EncodeHoldings is the inverse of [DecodeHoldings], but for the order of intents.
func EncodeHoldings(h steering.Holdings) *Holdings {
	out := &Holdings{Owner: EncodePeer(h.Owner), Claims: encodeClaims(h.Claims), Expected: encodeClaims(h.Expected), CommittedAt: h.CommittedAt}
	out.Inherited, out.KnowsCommits = encodeClaims(h.Inherited), true
	out.Commits = each(h.Commits, func(c steering.Commit) *StoredCommit { return &StoredCommit{Target: EncodePeer(c.Target), Id: c.ID} })
	for _, b := range h.WithStragglers {
		out.WithStragglers = append(out.WithStragglers, uint32(b))
	}
	var groups []steering.Intent
	for _, intent := range h.Intents {
		group := steering.Intent{Target: intent.Target, Committed: intent.Committed}
		i := slices.Index(groups, group)
		if i < 0 {
			i, groups = len(groups), append(groups, group)
			out.Intents = append(out.Intents, &Intents{Target: EncodePeer(intent.Target), Committed: intent.Committed, Claims: &Claims{}})
		}
		out.Intents[i].Claims.add(intent.Claim)
	}
	return out
}

// EncodePeer encodes p.
func EncodePeer(p steering.Peer) *Peer {
	return &Peer{Addr: p.Addr.AsSlice(), Incarnation: p.Incarnation}
}

func encodeClaims(claims []steering.Claim) *Claims {
	out := &Claims{}
	for _, c := range claims {
		out.add(c)
	}
	return out
}

func (cs *Claims) add(c steering.Claim) {
	cs.Buckets = append(cs.Buckets, uint32(c.Bucket))
	cs.Epochs = append(cs.Epochs, uint32(c.Epoch))
}

func encodeFlow(f steering.Flow) []byte {
	key := f.Key()
	return key[:]
}

func each[From, To any](list []From, convert func(From) To) []To {
	if len(list) == 0 {
		return nil
	}
	out := make([]To, len(list))
	for i, item := range list {
		out[i] = convert(item)
	}
	return out
}
