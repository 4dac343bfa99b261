package datapath

import (
	"net/netip"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// detachedGate sees no packets but the test's own.
func detachedGate(t testing.TB, egress ...netip.Prefix) (g *Gate) {
	h := loneHost(t, gateAddr)
	h.config.Layout.Egress = egress
	h.Do(func() (err error) {
		g, err = OpenGate(h.config)
		return err
	})
	t.Cleanup(func() { must(t, g.Close()) })
	must(t, g.SetMember(frontAddr, true))
	must(t, g.OpenPort(flow4.Service.Port(), NoOwner))
	leaseForEver(g)
	return g
}

var (
	otherPeer = netip.MustParseAddr("10.0.5.2")
	fromFront = tunnel{from: frontAddr, to: gateAddr, port: 50000, epoch: 2}

	local     = steering.Route{Kind: steering.Local, Epoch: 2}
	inherited = steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true}
	copying   = steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true, Peer: otherPeer}
	stale     = steering.Route{Kind: steering.Local, Epoch: 1}
	forward   = steering.Route{Kind: steering.Forward, Epoch: steering.MaxEpoch, Peer: otherPeer}
)

// A setting is the state of a gate, as far as one flow is concerned.
type setting struct {
	bucket steering.Route
	flow   *steering.Route
	phase  steering.Phase
}

func handoffIn(p steering.Phase) setting { return setting{bucket: inHandoff, phase: p} }

func (s setting) apply(t *testing.T, g *Gate, f steering.Flow) {
	g.SetBucket(layout.Bucket(f), s.bucket)
	g.SetRecord(slot, steering.Record{Phase: s.phase, Peer: steering.Peer{Addr: peerAddr, Incarnation: 7}})
	must(t, g.DeleteFlow(f))
	if s.flow != nil {
		must(t, g.SetFlow(f, *s.flow))
	}
}

func TestGateIngress(t *testing.T) {
	g := detachedGate(t)
	askNoQuestionsOf(t, g, otherPeer)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		for kind, packet := range map[string][]byte{"TCP": request(flow), "too big": tooBig(flow.Service.Addr(), reply(flow, ack))} {
			forwardedTo := func(peer netip.Addr, e steering.Epoch) fate {
				return fate{redirect, "forwarded", arriving(tunnel{gateAddr, peer, 50000, 1, 0, e}.around(packet))}
			}
			delivered := fate{pass, "delivered", arriving(packet)}
			held := fate{redirect, "held", arriving(tunnel{frontAddr, gateAddr, 50000, 1, slotHeld | uint16(slot), 2}.around(packet))}
			noRoute := fate{verdict: drop, counter: "drop_no_route"}

			for name, c := range map[string]struct {
				setting
				want fate
			}{
				"unknown":                  {setting{}, noRoute},
				"local":                    {setting{bucket: local}, delivered},
				"inherited":                {setting{bucket: inherited}, delivered},
				"inherited, with a holder": {setting{bucket: copying}, delivered},
				"local at a later epoch":   {setting{bucket: steering.Route{Kind: steering.Local, Epoch: 3}}, delivered},
				"local at an older epoch":  {setting{bucket: stale}, fate{verdict: drop, counter: "drop_future_epoch"}},
				"forward":                  {setting{bucket: forward}, forwardedTo(otherPeer, steering.MaxEpoch)},
				"straggler here":           {setting{bucket: forward, flow: &stale}, delivered},
				"straggler elsewhere":      {setting{bucket: local, flow: &forward}, forwardedTo(otherPeer, steering.MaxEpoch)},
				"straggler in a handoff":   {setting{local, &inHandoff, steering.Frozen}, held},
				"flow with no known route": {setting{bucket: local, flow: &steering.Route{}}, noRoute},
				"free":                     {handoffIn(steering.Free), held},
				"holding":                  {handoffIn(steering.Holding), held},
				"frozen":                   {handoffIn(steering.Frozen), held},
				"dormant":                  {handoffIn(steering.Dormant), held},
				"committed":                {handoffIn(steering.Committed), forwardedTo(peerAddr, inHandoff.Epoch)},
				"aborted":                  {handoffIn(steering.Aborted), delivered},
				"active":                   {handoffIn(steering.Active), delivered},
			} {
				t.Run(kind+"/"+name, func(t *testing.T) {
					c.apply(t, g, flow)
					c.want.check(t, g, g.objects.GateIngress, arriving(fromFront.around(packet)))
				})
			}
		}
	})
}

func TestGateScreensArrivals(t *testing.T) {
	g := detachedGate(t)
	must(t, g.SetMember(otherPeer, true))
	must(t, g.SetMember(otherPeer, false))
	var (
		tcp       = request(flow4)
		ssh       = segment(flow4.Client, netip.AddrPortFrom(gateAddr, 22), ack, nil)
		tired     = tunnel{from: frontAddr, to: gateAddr, hops: 32}.around(tcp)
		dropped   = func(counter string) fate { return fate{verdict: drop, counter: counter} }
		malformed = dropped("drop_malformed")
		delivers  = setting{bucket: local}
	)
	for name, c := range map[string]struct {
		setting
		packet []byte
		want   fate
	}{
		"the host's own traffic":  {delivers, ssh, fate{verdict: pass}},
		"another host's tunnel":   {delivers, tunnel{from: frontAddr, to: peerAddr}.around(tcp), fate{verdict: pass}},
		"untunnelled IPv4":        {delivers, tcp, dropped("drop_untunnelled")},
		"untunnelled IPv6":        {delivers, request(flow6), dropped("drop_untunnelled")},
		"from a stranger":         {delivers, tunnel{from: client4, to: gateAddr}.around(tcp), dropped("drop_not_member")},
		"from a former member":    {delivers, tunnel{from: otherPeer, to: gateAddr}.around(tcp), dropped("drop_not_member")},
		"another version":         {delivers, patched(fromFront.around(tcp), versionOffset, 2), malformed},
		"empty tunnel":            {delivers, fromFront.around(nil), malformed},
		"tunnelled, not to a VIP": {delivers, fromFront.around(ssh), malformed},
		"last hop, delivered":     {delivers, tired, fate{pass, "delivered", arriving(tcp)}},
		"last hop, forwarded":     {setting{bucket: forward}, tired, dropped("drop_hop_limit")},
		"last hop, held":          {handoffIn(steering.Free), tired, dropped("drop_hop_limit")},
	} {
		t.Run(name, func(t *testing.T) {
			c.apply(t, g, flow4)
			c.want.check(t, g, g.objects.GateIngress, arriving(c.packet))
		})
	}
}

func TestGateEgress(t *testing.T) {
	g := detachedGate(t)
	sent, fenced := fate{verdict: pass, counter: "sent"}, fate{verdict: drop, counter: "fenced"}
	vanished := fate{verdict: redirect, counter: "fenced"} // to no link
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		for name, c := range map[string]struct {
			setting
			tcp  layers.TCP
			want fate
		}{
			"unknown":                 {setting{}, reset, fenced},
			"local":                   {setting{bucket: local}, ack, sent},
			"local, reset":            {setting{bucket: local}, reset, sent},
			"local, SYN-ACK":          {setting{bucket: local}, synAck, sent},
			"forward":                 {setting{bucket: forward}, ack, vanished},
			"straggler here":          {setting{bucket: forward, flow: &local}, ack, sent},
			"straggler elsewhere":     {setting{bucket: local, flow: &forward}, ack, vanished},
			"straggler in a handoff":  {setting{local, &inHandoff, steering.Frozen}, ack, vanished},
			"quiet bucket":            {setting{bucket: inherited}, synAck, sent},
			"quiet bucket, reset":     {setting{bucket: inherited}, reset, fate{verdict: drop, counter: "fenced_unproven_reset"}},
			"copying bucket, reset":   {setting{bucket: copying}, reset, fate{verdict: drop, counter: "fenced_unproven_reset"}},
			"moving bucket, reset":    {handoffIn(steering.Holding), reset, fate{verdict: drop, counter: "fenced_unproven_reset"}},
			"moved away, reset":       {setting{inHandoff, &local, steering.Committed}, reset, fate{verdict: drop, counter: "fenced_unproven_reset"}},
			"moved here, reset":       {handoffIn(steering.Active), reset, sent},
			"stayed here, reset":      {handoffIn(steering.Aborted), reset, sent},
			"moved here quiet, reset": {setting{bucket: steering.Route{Kind: steering.InHandoff, Slot: slot, Quiet: true}, phase: steering.Active}, reset, fate{verdict: drop, counter: "fenced_unproven_reset"}},
			"straggler here, reset":   {setting{bucket: forward, flow: &local}, reset, fate{verdict: drop, counter: "fenced_unproven_reset"}},
			"free":                    {handoffIn(steering.Free), ack, vanished},
			"holding":                 {handoffIn(steering.Holding), ack, sent},
			"holding, SYN-ACK":        {handoffIn(steering.Holding), synAck, fate{verdict: redirect, counter: "fenced_syn_ack"}},
			"frozen":                  {handoffIn(steering.Frozen), ack, vanished},
			"frozen, FIN":             {handoffIn(steering.Frozen), layers.TCP{ACK: true, FIN: true}, fenced},
			"committed":               {handoffIn(steering.Committed), ack, vanished},
			"dormant":                 {handoffIn(steering.Dormant), ack, vanished},
			"aborted":                 {handoffIn(steering.Aborted), synAck, sent},
			"active":                  {handoffIn(steering.Active), ack, sent},
		} {
			t.Run(name, func(t *testing.T) {
				c.apply(t, g, flow)
				c.want.check(t, g, g.objects.GateEgress, leaving(reply(flow, c.tcp)))
				if notes, _ := countHandshakes(g); (notes == 1) != c.tcp.SYN {
					t.Errorf("%d handshakes noted", notes)
				}
			})
		}
		handoffIn(steering.Frozen).apply(t, g, flow)
		fenced.check(t, g, g.objects.GateEgress, leaving(segment(flow.Service, flow.Client, ack, []byte("x"))))
	})
}

func TestFenceJudgesOnlyTheVIPsTCP(t *testing.T) {
	g := detachedGate(t)
	ignored, unparsed := fate{verdict: pass}, fate{verdict: drop, counter: "fenced_unparsed"}
	for name, c := range map[string]struct {
		packet []byte
		want   fate
	}{
		"the host's own": {segment(netip.AddrPortFrom(gateAddr, 22), flow4.Client, ack, nil), ignored},
		"ICMP":           {ipPacket(vip4, client4, layers.IPProtocolICMPv4, make([]byte, 8)), ignored},
		"fragment":       {patched(reply(flow4, ack), 6, 0x20, 0), unparsed},
		"IPv6 extension": {patched(reply(flow6, ack), 6, 60), unparsed},
	} {
		t.Run(name, func(t *testing.T) { c.want.check(t, g, g.objects.GateEgress, leaving(c.packet)) })
	}
}

func countHandshakes(g *Gate) (notes int, lost bool) {
	lost = g.Handshakes(func(steering.Flow, bool, time.Duration) { notes++ })
	return notes, lost
}
