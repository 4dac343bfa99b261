package agent

import (
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

type lapsingHost struct {
	host.Gate
	host.SocketTable
	host.Repair
	until   time.Time
	sockets []sockdiag.Socket
	pokes   atomic.Int32
}

func (h *lapsingHost) LeaseLeft() time.Duration                      { return time.Until(h.until) }
func (h *lapsingHost) Unanswered() ([]sockdiag.Socket, error)        { return h.sockets, nil }
func (h *lapsingHost) RepeatSYN(_, _ netip.AddrPort, _ uint32) error { h.pokes.Add(1); return nil }

func TestAnUnansweredSocketIsMadeToSendAsTheLeaseLapses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vip, own, client := netip.MustParseAddrPort("192.0.2.1:80"), netip.MustParseAddrPort("10.0.0.1:22"), netip.MustParseAddrPort("198.51.100.1:9")
		h := &lapsingHost{until: time.Now().Add(2 * time.Second), sockets: []sockdiag.Socket{{Local: vip, Remote: client}, {Local: own, Remote: client}}}
		go spareFromLapses(t.Context(), &host.Host{Gate: h, Table: h, Repair: h}, steering.Layout{VIPs: []netip.Addr{vip.Addr()}}, slog.New(slog.DiscardHandler))
		for _, step := range []struct {
			after time.Duration
			pokes int32
		}{{1999 * time.Millisecond, 0}, {time.Millisecond, 1}, {time.Minute, pokesPerLapse}} {
			time.Sleep(step.after)
			if synctest.Wait(); h.pokes.Load() != step.pokes {
				t.Errorf("%v after the lapse it has had %d, not %d", -h.LeaseLeft(), h.pokes.Load(), step.pokes)
			}
		}
	})
}
