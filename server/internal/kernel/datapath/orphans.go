package datapath

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// An Orphan is a client that has sent while no gateway could succeed its own. See bpf/failover/orphans.h.
type Orphan struct {
	Flow steering.FlowKey
	Note orphanNote
	_    uint32
}

type orphanNote struct {
	Ack, Holder uint32
	MACs        [12]byte
}

// Holder is where its packet went.
func (o Orphan) Holder() netip.Addr { return unpackAddr(o.Note.Holder) }

// NoteOrphans has the front note every client that sends, for so long.
func (f *Front) NoteOrphans(d time.Duration) error {
	var until int64
	if d > 0 {
		until = readClock(unix.CLOCK_BOOTTIME) + int64(d)
	}
	return f.objects.NotingOrphans.Put(uint32(0), until)
}

// Orphans returns those since the last call.
func (f *Front) Orphans() (all []Orphan, err error) {
	err = inBatches(f.objects.Orphans, (*ebpf.Map).BatchLookupAndDelete, func(key steering.FlowKey, note orphanNote) {
		all = append(all, Orphan{Flow: key, Note: note})
	})
	return all, err
}

// Reset sends o a reset. It takes one of this host's pingers, since a program cannot make a packet.
func (f *Front) Reset(o Orphan, p *Pinger) error {
	if err := f.objects.DueResets.Update(nil, &o, ebpf.UpdateExist); err != nil {
		return fmt.Errorf("reset %v: %w", o.Flow.Flow(), err)
	}
	sendSignal(p.fd, signal{Kind: kindResetOrphan}.signed(p.key(), p.addr), p.addr)
	return nil
}
