package main

import (
	"fmt"
	"net/netip"
	"strings"
	"time"
)

// userTakesAPort has a stranger listen on the ports of a gateway's services, which have crashed. Nothing may move to it.
func userTakesAPort(r *round) {
	r.expect("D1", r.drain("gw2", "").exit == 0, "drain gw2 failed in a healthy fleet")
	r.fault("kill-worker gw2, kill-worker gw2")
	for _, port := range []uint16{echoPort, tcpPort, tlsPort, wsPort} {
		r.python("gw2", strangersUID, "thief", port)
	}
	r.undrain("gw2")
	time.Sleep(3 * sec)
	r.steadily(func() {
		r.operate("gw3", "move --from gw3 --to gw2 --count 100")
		r.fault("restart-agent gw2 & restart-agent gw1")
		r.mustPowerOff("Q10", "gw1", "a stranger's workers on a target")
	})
}

// hostileUser has a stranger run a service of its own, whose worker on gw1 misbehaves when gw1 is drained.
// That service's own clients are not judged. Then connections of the others must be able to move to gw1.
func hostileUser(manner string) func(*round) {
	return func(r *round) {
		var victims []string
		for line := range strings.Lines(r.ss("gw2", "-Htn", "state", "established", "sport", "=", ":7000")) {
			fields := strings.Fields(line)
			if c, err := netip.ParseAddrPort(fields[len(fields)-1]); err == nil && c.Addr().Unmap().Is4() {
				victims = append(victims, netip.AddrPortFrom(c.Addr().Unmap(), c.Port()).String())
			}
		}
		hostile := r.python("gw1", strangersUID, manner, guestPort, victims...)
		everywhere(func(g string) {
			if g != "gw1" {
				r.python(g, strangersUID, "honest", guestPort)
			}
		})
		r.crowdGuests(400)
		r.steadily(func() {
			res := r.drain("gw1", "")
			named := strings.Contains(res.stderr, fmt.Sprint("port ", guestPort))
			r.expect("Q11", res.exit == 0 || named, "drain gw1 failed beside a %s, and did not name it", manner)
			r.undrain("gw1")
			r.expect("Q11", r.powerOff("gw2", "--to gw1"), "a drain failed whose target has a %s", manner)
		})
		r.expect("audit", len(hostile.said("tried")) > 0, "the %s never got its chance", manner)
		r.remark("the %s tried %d times", manner, len(hostile.said("tried")))
	}
}
