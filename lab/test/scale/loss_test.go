package scale

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

var censusesMetric = regexp.MustCompile(`(?m)^relay_censuses_total (\d+)$`)

// censuses returns how many those daemons have read in all.
func censuses(t *testing.T, r *rig.Rig, daemons []placement.Daemon) (sum int) {
	client := http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return r.Dial(ctx, addr) }, DisableKeepAlives: true,
	}}
	for _, d := range daemons {
		port := uint16(monitor.AgentPort)
		if d.Front {
			port = monitor.FrontPort
		}
		resp, err := client.Get("http://" + netip.AddrPortFrom(d.Addr, port).String() + "/metrics")
		r.Check(err)
		text, err := io.ReadAll(resp.Body)
		r.Check(errors.Join(err, resp.Body.Close()))
		found := censusesMetric.FindSubmatch(text)
		if found == nil {
			t.Fatalf("%v does not count its censuses", d)
		}
		n, _ := strconv.Atoi(string(found[1]))
		sum += n
	}
	return sum
}

// It has more survivors than planners, so some must ask a front. The first planner goes with them.
func TestASixthOfAFleetLosesPowerUnwarned(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 24, Fronts: 4, Workers: 1, EchoOnly: true, Grace: failover.LeastGrace})
	names, kept := r.Named(lab.Gateway)[:4], r.Connect(480)
	var theirs []net.Conn
	for _, name := range names {
		var its []net.Conn
		its, kept = r.Partition(kept, name)
		theirs = append(theirs, its...)
	}
	members, err := r.Store.Members(t.Context())
	r.Check(err)
	for i, g := range members.Gateways {
		if slices.Contains(names, g.Name) {
			members.Gateways[i].Unheard = 1
		}
	}
	planners, others := placement.Planners(members)
	before := censuses(t, r, others) // while the fleet was booting, any of them may have been a planner

	r.Do("kill", append(slices.Clip(names), "front1")...)
	lost := time.Now()
	var told sync.WaitGroup
	defer told.Wait()
	for _, c := range theirs {
		r.Check(c.SetDeadline(time.Now().Add(2 * time.Minute)))
		told.Go(func() {
			_, err := c.Write([]byte{1})
			if err == nil {
				_, err = c.Read(make([]byte, 1))
			}
			if !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("client %v got %v", c.LocalAddr(), err)
			}
		})
	}
	r.Eventually("every bucket had a successor", func() bool {
		c, _, err := r.Store.Census(t.Context(), uint32(r.Options().Buckets))
		return err == nil && !slices.ContainsFunc(c.Ownerships(uint32(r.Options().Buckets)), func(o placement.Ownership) bool {
			g, _ := members.At(o.Owner.Addr)
			return o.Pending || g.Down()
		})
	})
	succeeded := time.Since(lost)
	r.AwaitService()
	told.Wait()
	t.Logf("every bucket had a successor after %v, and %d clients were told within %v; the fronts read %d censuses, and the planning agents %d",
		succeeded, len(theirs), time.Since(lost), censuses(t, r, planners[1:3]), censuses(t, r, planners[3:]))
	r.ExpectEchoes(kept)
	if read := censuses(t, r, others) - before; read > 0 || len(others) != 4 || len(theirs) == 0 {
		t.Errorf("%d ordinary agents read %d censuses", len(others), read)
	}
}
