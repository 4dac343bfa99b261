package backbone

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nats-io/nats-server/v2/server"
)

// NATS refuses the newest caller when it is full, so whoever fills it keeps everybody out by sitting still.

const (
	crowdInterval = 50 * time.Millisecond
	// fairShare is how many connections an address may always keep: one for each worker of a large host.
	fairShare = 64
)

// makeRoom keeps a quarter of the most connections free, at the cost of the addresses that have too many.
func makeRoom(ctx context.Context, ns *server.Server, most int) {
	for ticks := time.Tick(crowdInterval); ctx.Err() == nil; <-ticks {
		if ns.NumClients() <= most*3/4 {
			continue
		}
		report, err := ns.Connz(&server.ConnzOptions{Limit: most})
		if err != nil {
			continue
		}
		ids := surplus(report.Conns, most/2, fairShare)
		for _, id := range ids {
			_ = ns.DisconnectClientByID(id) // it may have left
		}
		if len(ids) == 0 { // it is only a large fleet, and the report is not cheap
			time.Sleep(time.Second)
		}
	}
}

// surplus returns whom to hang up on, to leave keep: the newest, from the addresses that have the most beyond their share.
func surplus(conns []*server.ConnInfo, keep, share int) (ids []uint64) {
	type place struct {
		id   uint64
		rank int // among its address's
	}
	var beyond []place
	held := map[string]int{}
	for _, c := range conns { // oldest first
		if held[c.IP]++; held[c.IP] > share {
			beyond = append(beyond, place{c.Cid, held[c.IP]})
		}
	}
	slices.SortFunc(beyond, func(a, b place) int { return cmp.Compare(b.rank, a.rank) })
	for _, p := range beyond[:max(0, min(len(beyond), len(conns)-keep))] {
		ids = append(ids, p.id)
	}
	return ids
}
