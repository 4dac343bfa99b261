package steering

import (
	"encoding/json"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
)

var backend4, backend6 = netip.MustParseAddrPort("10.0.1.5:5432"), netip.MustParseAddrPort("[fd00:1::5]:443")

func withEgress(buckets uint32, egress ...string) Layout {
	l := Layout{VIPs: []netip.Addr{netip.MustParseAddr("192.0.2.1")}, Buckets: buckets, HashKey: [16]byte{1, 2, 3}}
	for _, text := range egress {
		l.Egress = append(l.Egress, netip.MustParsePrefix(text))
	}
	return l
}

func TestEveryBucketHasItsOwnTupleInEachRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, l := range []Layout{
		withEgress(1, "10.9.0.1/32", "fd00:9::1/128"),
		withEgress(1<<10, "10.9.0.1/32", "fd00:9::1/128"),
		withEgress(1<<14, "10.9.0.1/32", "fd00:9::4/126"),
		withEgress(1<<20, "10.9.0.0/21", "fd00:9::/64"),
	} {
		for _, backend := range []netip.AddrPort{backend4, backend6} {
			for range 200 {
				b, seen := Bucket(random.Uint32N(l.Buckets)), map[Flow]bool{}
				for row := range l.Rows(backend.Addr()) {
					f := l.Leg(b, backend, row)
					if port := f.Service.Port(); l.Bucket(f) != b || !l.IsLeg(f) || !l.Steers(f) || f.Client != backend || port < 1024 || port > 32767 || seen[f] {
						t.Fatalf("with %v and %d buckets, row %d of bucket %d is %v, in bucket %d", l.Egress, l.Buckets, row, b, f, l.Bucket(f))
					}
					seen[f] = true
				}
				if len(seen) == 0 {
					t.Fatalf("%v has no rows with %d buckets", l.Egress, l.Buckets)
				}
			}
		}
	}
}

func TestEgressAddressesChangeNothingForClientsOrOlderRecords(t *testing.T) {
	before, after := withEgress(1024), withEgress(1024, "10.9.0.0/24")
	client := NewFlow(backend4, netip.AddrPortFrom(before.VIPs[0], 443))
	if before.Hash(client) != after.Hash(client) || after.IsLeg(client) {
		t.Error("a client's hash has changed")
	}
	if before.Rows(backend4.Addr()) != 0 || after.Rows(backend6.Addr()) != 0 {
		t.Error("a family with no egress address has rows")
	}
	const record = `{"VIPs":["192.0.2.1"],"Buckets":1024,"HashKey":[1,2,3,0,0,0,0,0,0,0,0,0,0,0,0,0]}`
	if text, err := json.Marshal(before); err != nil || string(text) != record {
		t.Errorf("the record is %s, error %v", text, err)
	}
}

func TestHowManyPairsFit(t *testing.T) {
	for _, c := range []struct {
		layout      Layout
		buckets     uint32
		least, most int
	}{
		{withEgress(1<<16, "10.9.0.1/32"), 1 << 10, 15_000, 16_000},
		{withEgress(1<<16, "10.9.0.0/26"), 1 << 16, 950_000, 1_000_000},
		{withEgress(1<<20, "10.9.0.0/21"), 1 << 20, 30_000_000, 45_000_000},
	} {
		l := c.layout
		l.Buckets = l.FittingBuckets()
		if pairs := l.Pairs(backend4.Addr()); l.Buckets != c.buckets || pairs < c.least || pairs > c.most {
			t.Errorf("%v gets %d buckets, which hold %d pairs", l.Egress, l.Buckets, pairs)
		}
	}
}

func TestWrongEgressAddressesAreExplained(t *testing.T) {
	for want, l := range map[string]Layout{
		"give a /26":                withEgress(1<<16, "10.9.0.1/32"),
		"the fleet uses 192.0.2.1":  withEgress(1024, "192.0.2.0/24"),
		"the fleet uses 10.0.0.11":  withEgress(1024, "10.0.0.0/24"),
		"or all of 10.9.0.0/24":     withEgress(1024, "10.9.0.7/24"),
		"one egress prefix in each": withEgress(1024, "10.9.0.1/32", "10.9.0.2/32"),
		"could not send":            withEgress(1024, "::/0"),
	} {
		if err := l.CheckEgress([]netip.Addr{netip.MustParseAddr("10.0.0.11")}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: error %v, want %q", l.Egress, err, want)
		}
	}
}
