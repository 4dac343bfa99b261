// Package balancer stands in for the network's own load balancer, in a lab that
// has no BGP. It knows nothing of Relay but the fronts' health checks.
package balancer

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// A silent front is out after about 400 ms, as it is with BFD.
const (
	checkEvery = 100 * time.Millisecond
	silentFor  = 3 // checks
)

// The grades of a front. Traffic goes to all that have the best.
const (
	unhealthy int32 = iota
	announced
	preferred
)

// Run spreads the VIPs over the healthiest fronts until ctx ends. If none is healthy, the route stays as it is.
func Run(ctx context.Context, vips []netip.Prefix, fronts []netip.Addr, log *slog.Logger) {
	grades := make([]atomic.Int32, len(fronts))
	for i, front := range fronts {
		go watch(ctx, front, &grades[i])
	}
	var ours []netip.Addr // what it last put in the route
	for ; ctx.Err() == nil; time.Sleep(checkEvery / 4) {
		routed, _ := Fronts()
		byGrade := map[int32][]netip.Addr{}
		for i, front := range fronts {
			if slices.Contains(ours, front) && !slices.Contains(routed, front) {
				grades[i].Store(unhealthy) // its link went down, so it must pass a new check
			}
			grade := grades[i].Load()
			byGrade[grade] = append(byGrade[grade], front)
		}
		best := byGrade[preferred]
		if len(best) == 0 {
			best = byGrade[announced]
		}
		best = slices.DeleteFunc(best, func(front netip.Addr) bool { return !slices.Contains(routed, front) && Prepare(front) != nil })
		if ours = routed; len(best) > 0 && !slices.Equal(routed, best) {
			log.Info("rerouted", "fronts", best, "error", Route(vips, best))
			ours = best
		}
	}
}

func watch(ctx context.Context, front netip.Addr, grade *atomic.Int32) {
	tick := time.NewTicker(checkEvery)
	defer tick.Stop()
	for missed := 0; ctx.Err() == nil; <-tick.C {
		got, err := preferred, check(front, datapath.PreferredHealthPort)
		if errors.Is(err, syscall.ECONNREFUSED) {
			got, err = announced, check(front, datapath.HealthPort)
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			got, err = unhealthy, nil
		}
		if missed++; err == nil {
			missed = 0
			grade.Store(got)
		} else if missed >= silentFor {
			grade.Store(unhealthy)
		}
	}
}

func check(front netip.Addr, port uint16) error {
	conn, err := net.DialTimeout("tcp", netip.AddrPortFrom(front, port).String(), checkEvery)
	if err != nil {
		return err
	}
	return errors.Join(conn.(*net.TCPConn).SetLinger(0), conn.Close()) // which leaves no TIME_WAIT
}
