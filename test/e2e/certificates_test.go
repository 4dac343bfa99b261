package e2e

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/datapath"
	"github.com/tidewater/relay/internal/lab"
	"github.com/tidewater/relay/internal/lab/labtest"
	"github.com/tidewater/relay/internal/pki"
	"github.com/tidewater/relay/internal/store"
	"github.com/tidewater/relay/internal/wire"
	"github.com/tidewater/relay/test/crowd"
)

const storePeerPort = 2380

// doors returns every address at which a node serves the fleet.
func doors(n lab.NodeStatus) (all []netip.AddrPort) {
	for _, port := range map[lab.Role][]uint16{lab.Gateway: {wire.Port}, lab.Front: {wire.Port}, lab.Store: {store.ClientPort, storePeerPort}}[n.Role] {
		all = append(all, netip.AddrPortFrom(n.Addrs[0], port))
	}
	return all
}

// knock calls from gw1, and returns nil if the server answers. In TLS 1.3 a client
// hears that its certificate was refused only after its handshake.
func (f fleet) knock(door netip.AddrPort, config *tls.Config) error {
	raw, err := f.DialFrom(f.t.Context(), "gw1", door.String())
	check(f.t, err)
	defer raw.Close()
	check(f.t, raw.SetDeadline(time.Now().Add(time.Minute)))
	config.ServerName, config.NextProtos = door.Addr().String(), []string{"h2", "http/1.1"}
	conn := tls.Client(raw, config)
	_, writeErr := io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00")
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		return errors.Join(err, writeErr)
	}
	return nil
}

func (f fleet) certDir(node string) string { return filepath.Join(f.Dir(), "nodes", node, "certs") }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestStrangersAreKeptOut(t *testing.T) {
	f := start(t, 2)
	member, strangerDir := must(pki.Load(f.certDir("gw1"))), t.TempDir()
	check(t, must(pki.NewAuthority()).Issue(strangerDir, "gw1", f.gateway("gw1").Addr))
	for _, n := range f.MustStatus().Nodes {
		for _, door := range doors(n) {
			check(t, f.knock(door, member.Client()))
			none, foreign := member.Client(), member.Client()
			none.GetClientCertificate, foreign.GetClientCertificate = nil, must(pki.Load(strangerDir)).Client().GetClientCertificate
			for want, config := range map[string]*tls.Config{"certificate required": none, "unknown certificate authority": foreign} {
				if err := f.knock(door, config); err == nil || !strings.Contains(err.Error(), want) {
					t.Errorf("%s at %v: got %v, want %q", n.Name, door, err, want)
				}
			}
		}
	}

	before := f.gateway("gw1")
	check(t, f.Enter("client1", func() error {
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(before.Addr, datapath.TunnelPort)))
		if err != nil {
			return err
		}
		defer conn.Close()
		_, err = conn.Write(append([]byte{1, 0, 0, 0, 0, 0, 0, 1, 0x45}, make([]byte, 39)...))
		return err
	}))
	eventually(t, "the gate dropped a client's tunnel", func() bool {
		return f.gateway("gw1").Counters["drop_not_member"] == before.Counters["drop_not_member"]+1
	})
}

func TestCertificatesAreRotatedOnALiveFleet(t *testing.T) {
	t.Parallel()
	f := fleet{labtest.Start(t, lab.Options{Gateways: 2, Fronts: 2, Workers: 1}), t}
	clients := crowd.Gather(t, f.Fleet, 50)
	_, operator := f.Access()

	// What each member is to have in the end.
	next, issued, daemons := must(pki.NewAuthority()), map[string]string{operator: t.TempDir()}, []lab.NodeStatus(nil)
	check(t, next.Issue(issued[operator], "operator"))
	for _, n := range f.MustStatus().Nodes {
		if dir := f.certDir(n.Name); n.Role != lab.Client {
			issued[dir], daemons = t.TempDir(), append(daemons, n)
			check(t, next.Issue(issued[dir], n.Name, n.Addrs...))
		}
	}
	read := func(dir, name string) []byte { return must(os.ReadFile(filepath.Join(dir, name))) }
	write := func(dir, name string, data []byte) { check(t, os.WriteFile(filepath.Join(dir, name), data, 0o600)) }
	restart := func(node string) {
		f.MustRelay("lab", "fault", "kill-agent", node)
		f.MustRelay("lab", "fault", "restart-agent", node)
	}

	// A daemon reads its authorities when it starts.
	for dir, from := range issued {
		write(dir, pki.CAFile, append(read(dir, pki.CAFile), read(from, pki.CAFile)...))
	}
	for _, n := range daemons {
		restart(n.Name)
	}

	for dir, from := range issued {
		write(dir, pki.KeyFile, read(from, pki.KeyFile))
		write(dir, pki.CertFile, read(from, pki.CertFile))
	}
	trustsOnlyNext := must(pki.Load(issued[f.certDir("gw1")]))
	for _, n := range daemons {
		for _, door := range doors(n) {
			check(t, f.knock(door, trustsOnlyNext.Client()))
		}
	}

	// The others must now show their new certificates as clients too.
	storeCerts := f.certDir("store1")
	write(storeCerts, pki.CAFile, read(issued[storeCerts], pki.CAFile))
	restart("store1")
	f.MustRelay("drain", "gw1")
	f.powerOff("gw1")
	clients.Check()
}
