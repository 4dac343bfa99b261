package doctor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

func (e *exam) checkEgress() Finding {
	if len(e.layout.Egress) == 0 {
		return ok("the fleet has no egress addresses, which only relay.Dial needs")
	}
	var fits []string
	for _, prefix := range e.layout.Egress {
		fits = append(fits, fmt.Sprintf("%v holds about %d pairs", prefix, e.layout.Pairs(prefix.Addr())))
	}
	room := strings.Join(fits, " and ") + ", for each backend's address and port"
	gate, _ := datapath.ViewGate(e.PinDir) // with no gate it has no buckets
	maps.DeleteFunc(gate.Buckets, func(_ steering.Bucket, r steering.Route) bool { return r.Kind != steering.Local || r.Quiet })
	if len(gate.Buckets) == 0 {
		return skip(room + "; only a gateway that has buckets can check the route")
	}
	var answered []netip.AddrPort
	for _, b := range e.Backends {
		if !b.Prefix.IsSingleIP() {
			continue
		}
		backend := netip.AddrPortFrom(b.Prefix.Addr(), b.Port)
		if e.layout.Rows(backend.Addr()) == 0 {
			return warn(fmt.Sprintf("no egress address is in the family of %v, so its pairs cannot move", backend), "add one with 'relay egress'")
		} else if err := e.tryBackend(backend, gate); err != nil {
			return fail(fmt.Sprintf("no answer came from %v to %v: %v", backend, e.layout.EgressFor(backend.Addr()), err),
				"route the egress addresses to the fronts, with no NAT or stateful firewall on the way; under keepalived, route a prefix via a VIP")
		}
		answered = append(answered, backend)
	}
	if len(answered) == 0 {
		return warn(room+"; the route was not checked", "name one backend: relay doctor --allow-backend ADDRESS:PORT")
	}
	return ok("%s; %v answered by way of the fronts", room, answered)
}

// tryBackend sends it a stray segment from an unused tuple, which its kernel answers with a reset. Its application sees nothing.
func (e *exam) tryBackend(backend netip.AddrPort, gate datapath.View) error {
	host, err := repair.Open()
	if err != nil {
		return err
	}
	defer host.Close()
	const most = 10 // the gate refuses a tuple that is in use
	tries := 0
	for b := range gate.Buckets {
		err = tryLeg(host, e.layout.Leg(b, backend, rand.IntN(e.layout.Rows(backend.Addr()))), patience/most)
		if tries++; err == nil || tries == most {
			break
		}
	}
	return err
}

func tryLeg(host *repair.Host, leg steering.Flow, wait time.Duration) error {
	level, freeBind := unix.SOL_IP, unix.IP_FREEBIND
	if leg.Service.Addr().Is6() {
		level, freeBind = unix.SOL_IPV6, unix.IPV6_FREEBIND
	}
	dialer := net.Dialer{LocalAddr: &net.IPAddr{IP: leg.Service.Addr().AsSlice()}, Control: func(_, _ string, c syscall.RawConn) (err error) {
		reached := c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, freeBind, 1) })
		return errors.Join(reached, err)
	}}
	raw, err := dialer.Dial("ip:tcp", leg.Client.Addr().String())
	if err != nil {
		return err
	}
	defer raw.Close()
	if err := errors.Join(raw.SetDeadline(time.Now().Add(wait)), host.Provoke(leg.Service, leg.Client, datapath.MarkSearch)); err != nil {
		return err
	}
	for segment := make([]byte, 128); ; { // until it was bound, the socket got all of the host's TCP
		n, from, err := raw.(*net.IPConn).ReadFromIP(segment)
		if err != nil || answers(leg, from.IP, segment[:n]) {
			return errors.Unwrap(err)
		}
	}
}

// answers reports whether a TCP segment is from the leg's backend, to the leg's port.
func answers(leg steering.Flow, from net.IP, segment []byte) bool {
	ports := binary.BigEndian.AppendUint32(nil, uint32(leg.Client.Port())<<16|uint32(leg.Service.Port()))
	return from.Equal(leg.Client.Addr().AsSlice()) && bytes.HasPrefix(segment, ports)
}
