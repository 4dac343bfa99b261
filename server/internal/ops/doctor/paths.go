package doctor

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// checkPings needs answers from the nodes that this one exchanges signals with.
// A gateway tries the other gates too, to measure the paths on which it forwards.
func (e *exam) checkPings() Finding {
	far := Front
	if e.Role == Front {
		far = Gateway
	}
	peers := slices.DeleteFunc(e.peers(), func(p peer) bool { return e.isSelf(p) || p.role != far && e.Role != Gateway })
	silent, err := e.ping(peers, 0)
	if err != nil {
		return fail(err.Error(), "run the doctor with sudo")
	}
	e.heard = slices.DeleteFunc(peers, func(p peer) bool { return slices.Contains(silent, p) })
	if silent = slices.DeleteFunc(silent, func(p peer) bool { return p.role != far }); len(silent) > 0 {
		return fail("no answer from the datapath of "+names(silent),
			fmt.Sprintf("let UDP %d through, both ways and with a zero checksum, and run the doctor there", datapath.TunnelPort))
	}
	if len(e.heard) == 0 {
		return skip("no other node has joined yet")
	}
	return ok("%d datapaths answer on UDP %d", len(e.heard), datapath.TunnelPort)
}

func (e *exam) checkMTU() Finding {
	silent, err := e.ping(e.heard, e.tunnelMTU())
	if err != nil {
		return fail(err.Error(), "run the doctor with sudo")
	}
	if len(silent) > 0 {
		return fail(fmt.Sprintf("small packets reach %s, but not those of %d bytes, so clients' full segments are lost", names(silent), e.tunnelMTU()),
			fmt.Sprintf("set mtu, on every front and gateway, to the narrowest on the way; or raise every link's to %d", e.tunnelMTU()))
	}
	return ok("%d bytes pass to %d nodes and back", e.tunnelMTU(), len(e.heard))
}

// ping returns the peers that answer none of several pings.
func (e *exam) ping(peers []peer, size int) (silent []peer, err error) {
	pinger, err := datapath.OpenPinger(e.Addr, e.layout)
	if err != nil {
		return nil, err
	}
	defer pinger.Close()
	pinger.UseKeys(func() steering.Keys { return e.members.Keys })
	if err := pinger.IgnorePathMTU(); err != nil {
		return nil, err
	}
	silent = slices.Clone(peers)
	const tries = 10
	for try := 0; try < tries && len(silent) > 0; try++ {
		for _, p := range silent {
			pinger.PingPadded(p.addr, size)
		}
		time.Sleep(100 * time.Millisecond)
		for _, answer := range pinger.Answers() {
			silent = slices.DeleteFunc(silent, func(p peer) bool { return p.addr == answer.Addr })
		}
	}
	return silent, nil
}
