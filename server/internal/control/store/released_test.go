package store_test

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Each sample is all that a fleet of that release had stored, but for keys with a lease. The counts are from its own 'relay status'.
func TestTheRecordsOfEarlierReleasesOpenWhole(t *testing.T) {
	const want = `VIPs [192.0.2.1 2001:db8:ffff::1], 64 buckets, balancing true, wire 1, records 1
gw1 198.18.10.1 serving alive %d
gw2 198.18.10.2 serving alive %d
gw3 198.18.10.3 drained alive 0
gw4 198.18.10.4 serving dead 0
gw5 was removed
front1 198.18.1.1 serving
front2 198.18.1.2 drained
`
	for release, counts := range map[string][2]int{"10ca791": {46, 18}, "63ae1b46": {18, 46}} {
		t.Run(release, func(t *testing.T) {
			e := startEtcd(t)
			e.load("testdata/records-" + release + ".txt")
			if got, want := e.describe(), fmt.Sprintf(want, counts[0], counts[1]); got != want {
				t.Errorf("it has\n%swant\n%s", got, want)
			}
		})
	}
}

// The certificates are those of that fleet's gw1, of its gw5, and of an operator whom it revoked.
func TestTheRevocationsAndKeysOfAnEarlierReleaseStillCount(t *testing.T) {
	const want = `VIPs [192.0.2.1 2001:db8:ffff::1], 64 buckets, balancing false, wire 4, records 1
gw1 198.18.10.1 serving alive 24
gw2 198.18.10.2 serving alive 40
gw3 198.18.10.3 drained alive 0
gw4 198.18.10.4 serving dead 0
gw5 was removed
front1 198.18.1.1 serving
front2 198.18.1.2 serving
`
	e := startEtcd(t)
	e.load("testdata/records-6ddb613d.txt")
	if got := e.describe(); got != want {
		t.Errorf("it has\n%swant\n%s", got, want)
	}
	m, key := e.members(), [16]byte{9, 33, 41, 78, 123, 17, 122, 170, 28, 222, 173, 245, 221, 211, 120, 154}
	if m.Keys != (steering.Keys{Serial: 1799597079136326721, Send: key, Other: key}) {
		t.Errorf("its keys are %+v", m.Keys)
	}
	id, err := pki.Load(e.server.Certs)
	e.check(err)
	id.Heed(pki.Rules{NeedRoles: true, Revoked: m.Revoked})
	for name, want := range map[string]fleet.Roles{"gateway": fleet.GatewayRole, "removed": 0, "revoked": 0} {
		text, err := os.ReadFile("testdata/" + name + "-6ddb613d.pem")
		e.check(err)
		block, _ := pem.Decode(text)
		cert, err := x509.ParseCertificate(block.Bytes)
		if e.check(err); pki.RolesIn(cert) == 0 || id.Roles(cert) != want {
			t.Errorf("the %s certificate was issued with the roles %v, and has %v", name, pki.RolesIn(cert), id.Roles(cert))
		}
	}
}

// load stores the quoted key and value on each line of a file.
func (e *etcd) load(path string) {
	sample, err := os.ReadFile(path)
	e.check(err)
	id, err := pki.Load(e.server.Certs)
	e.check(err)
	client, err := store.Dial("127.0.0.1", id, e.server.Dial)
	e.check(err)
	defer client.Close()
	for line := range strings.Lines(string(sample)) {
		var key, value string
		_, err := fmt.Sscanf(line, "%q %q", &key, &value)
		e.check(err)
		_, err = client.Put(e.ctx, key, value)
		e.check(err)
	}
}

func (e *etcd) describe() string {
	l, err := e.Layout(e.ctx)
	e.check(err)
	census, _, err := e.Census(e.ctx, l.Buckets)
	e.check(err)
	m, owned := census.Members, map[steering.Peer]int{}
	for _, o := range census.Ownerships(l.Buckets) {
		owned[o.Owner]++
	}
	var text strings.Builder
	fmt.Fprintf(&text, "VIPs %v, %d buckets, balancing %t, wire %d, records %d\n", l.VIPs, l.Buckets, m.Balancing, m.Versions.Wire, m.Versions.Records)
	for _, g := range m.Gateways {
		fmt.Fprintln(&text, g.Name, g.Addr, g.Mode, g.Life, owned[g.Peer])
	}
	for _, g := range m.Removed {
		fmt.Fprintln(&text, g.Name, "was removed")
	}
	for _, f := range m.Fronts {
		fmt.Fprintln(&text, f.Name, f.Addr, f.Mode)
	}
	return text.String()
}
