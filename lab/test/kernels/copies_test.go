package kernels

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/labtest"
)

// withOverdue has clients take no data until their servers have resent some, and during one move. Their targets then forge copies.
func withOverdue(t *testing.T, f *labtest.Fleet, move func()) {
	waiters := dialWaiters(t, f, 0)
	onClient(t, f, "nft", "add table inet deaf; add chain inet deaf input { type filter hook input priority 0; }")
	for i := range waiters {
		w := &waiters[i]
		_, port, _ := net.SplitHostPort(w.LocalAddr().String())
		onClient(t, f, "nft", fmt.Sprintf("add rule inet deaf input tcp sport 7000 tcp dport %s tcp flags psh drop", port))
		w.unread = []byte("overdue")
		_, err := w.Write(w.unread)
		check(t, err)
	}
	time.Sleep(time.Second) // several timeouts
	move()
	onClient(t, f, "nft", "delete table inet deaf")
	for _, w := range waiters {
		w.finish()
	}
}

func tapClient(t *testing.T, f *labtest.Fleet) (tap *capture.Tap) {
	s := f.MustStatus()
	check(t, f.Enter("client1", func() (err error) {
		tap, err = capture.OpenAtClient("client1", fabric.NodeLink, s.VIP4, s.VIP6)
		return err
	}))
	t.Cleanup(tap.Stop)
	return tap
}

// wantCopiesInTime holds each forged segment to the socket's own clock, and so to its unit. It is stamped no
// earlier than the data that it repeats, and no later than the last that the socket sends in the next second or so.
func wantCopiesInTime(t *testing.T, trace capture.Trace) {
	compared := 0
	for flow, all := range trace.Flows {
		all = slices.DeleteFunc(all, func(s capture.Segment) bool { return s.Timestamp == 0 || s.Flags&capture.RST != 0 })
		slices.SortStableFunc(all, func(a, b capture.Segment) int { return cmp.Compare(a.Time, b.Time) })
		own := slices.DeleteFunc(slices.Clone(all), forged)
		for _, c := range all {
			if !forged(c) || c.Length == 0 {
				continue
			}
			first := slices.IndexFunc(own, func(s capture.Segment) bool { return c.Seq-s.Seq < s.Length })
			later := slices.IndexFunc(own, func(s capture.Segment) bool { return s.Time > c.Time+time.Second })
			if later < 0 {
				later = len(own) - 1
			}
			if first < 0 || own[first].Time > c.Time || own[later].Time < c.Time {
				continue // the fence kept the original, or the connection was over
			}
			compared++
			if from, to := own[first].Timestamp, own[later].Timestamp; c.Timestamp-from > to-from+1 { // a reading hides a tick
				t.Errorf("to %v, a copy has the timestamp %d, while the socket's clock went from %d to %d", flow.Client, c.Timestamp, from, to)
			}
		}
	}
	if t.Logf("compared %d copies; the capture missed %d packets", compared, trace.Dropped); compared == 0 {
		t.Error("no copy was compared")
	}
}
