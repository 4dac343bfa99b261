package wire

import (
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// EncodeQuestions is the inverse of [DecodeQuestions].
func EncodeQuestions(source steering.Peer, q handoff.Questions) *ArrivalsRequest {
	return &ArrivalsRequest{
		Addr: source.Addr.AsSlice(), Incarnation: source.Incarnation, Workers: q.Workers, ReadsFindings: true,
		Questions: each(q.Handoffs, func(h handoff.Question) *Question {
			return &Question{Handoff: uint64(h.ID), Flows: each(h.Flows, encodeFlow)}
		}),
	}
}

// DecodeQuestions checks and decodes what a source asks about the connections that it has moved.
func DecodeQuestions(r *ArrivalsRequest) (*handoff.Audit, error) {
	d := &decoder{}
	source, ok := netip.AddrFromSlice(r.GetAddr())
	d.check(ok, "no source")
	a := &handoff.Audit{Source: source, Questions: handoff.Questions{Workers: r.GetWorkers()}}
	a.Handoffs = each(r.GetQuestions(), func(q *Question) handoff.Question {
		return handoff.Question{ID: handoff.ID(q.GetHandoff()), Flows: each(q.GetFlows(), d.flow)}
	})
	return a, d.result("questions")
}

// EncodeStatement is the inverse of [DecodeStatement].
func EncodeStatement(s handoff.Statement) *ArrivalsReport {
	return &ArrivalsReport{
		Incarnation: s.Incarnation, CutOff: EncodeReason(s.CutOff), AgeNs: int64(s.Ago),
		Workers: each(s.Workers, func(b handoff.Beacon) *Beacon { return &Beacon{Port: uint32(b.Port), Name: b.Name} }),
		Findings: each(s.Findings, func(f handoff.Finding) *Finding {
			return &Finding{
				Handoff: uint64(f.ID), Known: f.Known, TakenUp: f.TakenUp, Final: f.Final, WatchedNs: int64(f.Watched), Why: EncodeReason(f.Why),
				Counts: each(f.Counts, func(c handoff.Count) *Finding_Count {
					return &Finding_Count{Port: uint32(c.Port), Conns: uint32(c.Conns), Ended: uint32(c.Ended), Dropped: uint32(c.Dropped), Missing: uint32(c.Missing)}
				}),
			}
		}),
	}
}

// DecodeStatement returns the part of a target's report that answers questions.
func DecodeStatement(r *ArrivalsReport) handoff.Statement {
	return handoff.Statement{
		Incarnation: r.GetIncarnation(), CutOff: DecodeReason(r.GetCutOff()), Ago: time.Duration(r.GetAgeNs()),
		Workers: each(r.GetWorkers(), func(b *Beacon) handoff.Beacon { return handoff.Beacon{Port: uint16(b.GetPort()), Name: b.GetName()} }),
		Findings: each(r.GetFindings(), func(f *Finding) handoff.Finding {
			return handoff.Finding{
				ID: handoff.ID(f.GetHandoff()), Known: f.GetKnown(), TakenUp: f.GetTakenUp(), Final: f.GetFinal(),
				Watched: time.Duration(f.GetWatchedNs()), Why: DecodeReason(f.GetWhy()),
				Counts: each(f.GetCounts(), func(c *Finding_Count) handoff.Count {
					return handoff.Count{
						Port: uint16(c.GetPort()), Conns: int(c.GetConns()), Ended: int(c.GetEnded()), Dropped: int(c.GetDropped()), Missing: int(c.GetMissing()),
					}
				}),
			}
		}),
	}
}

func encodeFlow(f steering.Flow) []byte {
	key := f.Key()
	return key[:]
}

func (d *decoder) flow(b []byte) steering.Flow {
	var key steering.FlowKey
	d.check(len(b) == len(key), "a flow of %d bytes", len(b))
	copy(key[:], b)
	return key.Flow()
}
