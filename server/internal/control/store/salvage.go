package store

import (
	"encoding/json"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Salvage is what a member's disk remembers. It may lag, so it is worth as much as a stopped daemon's memory, and no more.
type Salvage struct {
	Memory
	Highest steering.Epoch
}

// SalvageFrom takes all of a disk's keys, in order. It returns ErrNoFleet if they hold none.
func SalvageFrom(kvs []*mvccpb.KeyValue) (s Salvage, err error) {
	under := func(prefix string) (found []*mvccpb.KeyValue) {
		for _, kv := range kvs {
			if strings.HasPrefix(string(kv.Key), prefix) {
				found = append(found, kv)
			}
		}
		return found
	}
	generation, layout := under(generationKey), under(layoutKey)
	if len(generation) == 0 || len(layout) == 0 {
		return s, ErrNoFleet
	}
	s.Generation = Generation(generation[0].Value)
	if err := json.Unmarshal(layout[0].Value, &s.Layout); err != nil {
		return s, err
	} else if s.Members, err = withMembers(fleet.Members{}, under(membersPrefix)); err != nil {
		return s, err
	} else if s.Highest, err = floorIn(under(floorPrefix)); err != nil {
		return s, err
	}
	holdings, err := holdingsIn(under(basesPrefix), under(changesPrefix), s.Layout.Buckets)
	for _, h := range holdings {
		for _, c := range h.Claims {
			s.Highest = max(s.Highest, c.Epoch)
		}
	}
	return s, err
}
