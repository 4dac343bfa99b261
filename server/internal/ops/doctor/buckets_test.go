package doctor

import (
	"testing"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAFleetThatHasOutgrownItsBucketsIsTold(t *testing.T) {
	gateway := func(connections, buckets uint32) reply {
		return reply{gateway: &wire.GatewayStatus{Connections: connections, Buckets: buckets}}
	}
	for name, c := range map[string]struct {
		replies []reply
		want    Status
	}{
		"full":                      {[]reply{gateway(256_000, 512), gateway(256_000, 512), {}}, OK},
		"outgrown":                  {[]reply{gateway(256_001, 512), gateway(256_000, 512)}, Warning},
		"outgrown, with one silent": {[]reply{gateway(400_000, 768), {}}, Warning},
		"the end of a drain":        {[]reply{gateway(5000, 1), {}}, OK},
		"nobody answers":            {[]reply{{}}, OK},
	} {
		e := exam{layout: steering.Layout{Buckets: 1024}, replies: c.replies}
		if got := e.checkBuckets(); got.Status != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
