package store_test

import (
	"fmt"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
)

func TestOnlySharesAreInheritedFromTheSameCensus(t *testing.T) {
	for _, shares := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		t.Run(fmt.Sprint(shares), func(t *testing.T) {
			e, gw1, gw2 := startFleet(t)
			_, census, err := e.Census(e.ctx, buckets)
			e.check(err)
			e.check(gw1.Write(e.ctx, failover.Write{Holdings: gw1.Holdings, Census: census, Share: shares[0]}))
			err = gw2.Write(e.ctx, failover.Write{Holdings: gw2.Holdings, Census: census, Share: shares[1]})
			if shares[0] && shares[1] {
				e.check(err)
			} else {
				e.expect(err, store.ErrConflict)
			}
		})
	}
}
