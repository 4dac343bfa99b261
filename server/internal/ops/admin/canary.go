package admin

import (
	"context"
	"slices"
	"sync"
)

// withoutCanaries leaves out each gateway that runs a server which most do not, and which one of names lacks, unless it is among them.
// It can give no bucket to the others, and that is no reason for their refill to fail.
func (c *Client) withoutCanaries(ctx context.Context, s survey, names []string) survey {
	ports := make([]map[uint32]uint32, len(s.gateways))
	var asking sync.WaitGroup
	var named []int
	for i, g := range s.gateways {
		if slices.Contains(names, g.Name) {
			named = append(named, i)
		}
		asking.Go(func() {
			status, _ := c.askOnce(ctx, g) // one that does not answer stays in
			ports[i] = status.GetRoom()
		})
	}
	asking.Wait()
	rest := survey{members: s.members}
	for i, canary := range canaries(ports, named) {
		if !canary || slices.Contains(named, i) {
			rest.gateways, rest.loads, rest.buckets = append(rest.gateways, s.gateways[i]), append(rest.loads, s.loads[i]), append(rest.buckets, s.buckets[i])
		}
	}
	return rest
}

// canaries takes each gateway's ports. One with none says nothing of which are usual.
func canaries(gateways []map[uint32]uint32, named []int) []bool {
	having, all := map[uint32]int{}, 0
	for _, ports := range gateways {
		all += min(len(ports), 1)
		for port := range ports {
			having[port]++
		}
	}
	found := make([]bool, len(gateways))
	for i, ports := range gateways {
		for port := range ports {
			lacks := func(n int) bool { _, has := gateways[n][port]; return !has }
			found[i] = found[i] || 2*having[port] < all && slices.ContainsFunc(named, lacks)
		}
	}
	return found
}
