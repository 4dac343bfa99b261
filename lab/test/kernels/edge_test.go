package kernels

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/judge/survey"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// startEdge follows docs/guides/edge.md. Its legs are IPv6, and those that come from the lab's edge are IPv4.
const startEdge = `echo '  allow-backend: [%[1]v, "%[2]v"]' >>/etc/relay/relay.yaml
systemctl restart relay-agent
printf 'access-log: /var/log/relay/edge.log\nbackend: "[%[2]v]:7001"\nlisteners: [{listen: ":7020"}, {listen: ":7021"}, {listen: ":7022"}]\n' >/etc/relay/edge.yaml
cp -r /etc/systemd/system/relay-echo@.service.d /etc/systemd/system/relay-edge@.service.d
systemctl daemon-reload
systemctl start relay-edge@1
until ss -Hltn sport = :7022 | grep -q .; do sleep 1; done
`

func TestPairsMoveToAndFromTheOldestKernel(t *testing.T) {
	t.Parallel()
	u := &upgrade{Fleet: labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, EchoOnly: true, Edge: true}), t: t}
	u.startEchoBackend(":7001")
	u.startEchoBackend(":7020") // no client uses it, but a target must reach a backend for each of the source's ports
	u.MustRelay("drain", inGuest)
	u.guest = replaceWithGuest(t, u.Fleet, inGuest, fetch(t, oldest))
	backbone := fabric.Port{Zone: fabric.Services, Number: 1}.Addrs()
	u.guest.run(asNobody + fmt.Sprintf(startEdge, backbone[0], backbone[1]))
	u.awaitGuest("drained")

	const each = 6
	vips := crowd.EchoAddrs(u.Fleet)
	join := func(i int) (net.Conn, func(io.Reader, int) error) {
		c := crowd.Dial(t, u.Fleet, netip.AddrPortFrom(vips[i%2].Addr(), 7021))
		return c, func(random io.Reader, size int) error { return crowd.Echo(c, random, size) }
	}
	fromHost := crowd.Of(t, each, join)
	u.MustRelay("undrain", inGuest)
	u.awaitGuest("serving")
	for ctx := within(t); u.Relay("drain", onHostKernel, "--dry-run").Code != 0; { // until its workers have linked
		check(t, ctx.Err())
	}
	u.MustRelay("drain", onHostKernel)
	fromGuest := crowd.Of(t, each, join)
	fromHost.Check()
	if legs := u.legsInGuest(); len(legs) != 2*each {
		t.Fatalf("the guest has %d legs, want %d: %q", len(legs), 2*each, legs)
	}
	crowd.Of(t, 1, join).Disperse()
	u.guest.run("until grep -q :7021 /var/log/relay/edge.log; do sleep 1; done") // which the unit's sandbox must allow
	u.MustRelay("undrain", onHostKernel)
	u.MustRelay("drain", inGuest)
	u.guest.PowerOff()
	fromHost.Check()
	fromGuest.Check()
}

// legsInGuest leaves out the edge's health checks, which come from the gateway's own address.
func (u *upgrade) legsInGuest() []string {
	own := u.MustStatus().Node(inGuest).Addrs
	listed := u.guest.run(fmt.Sprintf("ss -Htn state established 'dport = :7001 and not src %v and not src [%v]'", own[0], own[1]))
	return slices.Collect(strings.Lines(survey.WithoutUnplugged(listed)))
}

func (u *upgrade) startEchoBackend(addr string) {
	var ln net.Listener
	check(u.t, u.Enter("backbone", func() (err error) {
		ln, err = net.Listen("tcp", addr)
		return err
	}))
	u.t.Cleanup(func() { _ = ln.Close() })
	go func() {
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			go func() { _, _ = io.Copy(c, c); _ = c.Close() }()
		}
	}()
}
