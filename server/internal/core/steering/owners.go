package steering

import "net/netip"

// Owners returns the gateways to which t steers some bucket. It reads the whole table,
// since a front's datapath also takes claims from other fronts, which no count would see.
func Owners(t Table, buckets uint32) map[netip.Addr]bool {
	owners := map[netip.Addr]bool{}
	for b := range Bucket(buckets) {
		if owner, _ := t.Steering(b); !owners[owner] {
			owners[owner] = true
		}
	}
	return owners
}
