package agent

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

type idleKernel struct {
	host.Repair
	host.Descriptors
}

func (idleKernel) Restore(*repair.Snapshot, time.Duration) (int, error) { return 3, nil }
func (idleKernel) Cookie(int) (uint64, error)                           { return 1, nil }

func TestATicketFitsInAMessageHoweverMuchIsQueued(t *testing.T) {
	flow := steering.NewFlow(netip.MustParseAddrPort("198.51.100.1:1"), netip.MustParseAddrPort("192.0.2.1:7000"))
	queue := make([]byte, workerlink.MaxMessage)
	frozen := frozenGroup{"root", []frozenSocket{{state: &repair.Snapshot{
		Local: flow.Service, Remote: flow.Client, Send: repair.Sender{Window: 1, Data: queue}, Receive: repair.Receiver{Data: queue},
	}}}}.append(nil)
	ops := socketOps{repair: idleKernel{}, fds: idleKernel{}, windows: idleWindows{}, tickets: newTicketKey([16]byte{})}
	s, err := ops.restore(handoff.Conn{Flow: flow, Snapshot: frozen}, 0, false)
	if err != nil {
		t.Fatal(err)
	}
	if len(s.ticket) > maxTicket {
		t.Errorf("the ticket has %d bytes", len(s.ticket))
	}
}

type idleWindows struct{ host.Windows }

func (idleWindows) NoteShutWindow(int, uint32) error { return nil }
