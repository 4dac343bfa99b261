package pairs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

const makeDeviceFiles = `printf '[ca]\ndefault_ca=a\n[a]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=1\n' >conf; : >index
new='openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'; ca='openssl ca -config conf -cert ca.pem -keyfile ca.key'
$new -subj /CN=root -keyout ca.key -out ca.pem
for name in edge.test broker.test pump stolen; do
	$new -subj /CN=$name -addext subjectAltName=DNS:$name -addext basicConstraints=CA:FALSE -CA ca.pem -CAkey ca.key -keyout $name -out $name.pem
	cat $name.pem >>$name
done
$ca -revoke stolen.pem; $ca -gencrl -out crl.pem`

// At one VIP the edge ends TLS, except for broker.test. At the other, on the same port, it ends none.
const deviceSettings = `access-log: %[1]s/access.log
listeners:
  - {listen: "%[2]v", cert: %[1]s/edge.test, client-ca: %[1]s/ca.pem, client-crl: %[1]s/crl.pem, backend: "%[4]v:7001",
     routes: [{sni: broker.test, passthrough: true, backend: "%[4]v:8883"}]}
  - {listen: "%[3]v", routes: [{sni: broker.test, backend: "%[4]v:8883"}]}
`

const brokersTLS = `user root
listener 8883 %[2]v
require_certificate true
cafile %[1]s/ca.pem
certfile %[1]s/broker.test.pem
keyfile %[1]s/broker.test
`

func TestMosquittoKeepsItsClientsWithCertificatesWhileEachGatewayLosesPower(t *testing.T) {
	t.Parallel()
	w := &world{Fleet: labtest.Start(t, lab.Options{Gateways: 3, Fronts: 1, EchoOnly: true, Egress: true}), t: t, retire: map[string]func() error{}}
	d := newDevices(w)
	w.startMosquitto(fmt.Sprintf(brokersTLS, d.dir, backbone[0]))
	gateways, edges := []string{"gw1", "gw2", "gw3"}, map[string]*os.Process{}
	start := func(gateway string) {
		_, edges[gateway] = w.startEdgeWith(gateway, fmt.Sprintf(deviceSettings, d.dir, d.at[0], d.at[1], backbone[0]), nil)
	}
	for _, gateway := range gateways {
		start(gateway)
	}
	talking := crowd.Of(t, 60, func(i int) (net.Conn, func(io.Reader, int) error) { return w.subscribeOn(d.join(i, nil), i) })

	// These have sent half a hello throughout.
	const slow = 12
	halted, resume, shaken := make(chan bool), make(chan bool), make(chan net.Conn, slow)
	for i := range slow {
		c := d.join(60+i, func() { halted <- true; <-resume })
		go func() { _ = c.Conn.(*tls.Conn).Handshake(); shaken <- c }()
		<-halted
	}

	for i, gateway := range gateways {
		t.Log(w.MustRelay("drain", gateway))
		w.MustRelay("lab", "fault", "kill", gateway)
		_ = edges[gateway].Kill() // the lab ends only its own processes
		if talking.Check(); i < len(gateways)-1 {
			w.MustRelay("lab", "fault", "restart", gateway)
			start(gateway)
			w.MustRelay("undrain", gateway)
		}
	}
	close(resume)
	late := crowd.Of(t, slow, func(i int) (net.Conn, func(io.Reader, int) error) { return w.subscribeOn(<-shaken, 60+i) })

	thief := tls.Client(crowd.Dial(t, w.Fleet, d.at[0]), d.config("edge.test", "stolen"))
	w.check(thief.SetDeadline(time.Now().Add(patience)))
	if _, err := thief.Read(make([]byte, 1)); err == nil || err.Error() != "remote error: tls: bad certificate" {
		t.Errorf("a revoked client got %v", err)
	}
	talking.Disperse()
	late.Disperse()
	d.checkLog()
}

type devices struct {
	*world
	dir string
	at  [2]netip.AddrPort
	all map[string]*device // by address
}

// A device counts what it sends.
type device struct {
	net.Conn
	serverName string
	slow       bool
	sent       atomic.Uint64
}

func (d *device) Write(p []byte) (int, error) {
	n, err := d.Conn.Write(p)
	d.sent.Add(uint64(n))
	return n, err
}

// A haltingConn stops in the middle of its first write.
type haltingConn struct {
	net.Conn
	halt func()
}

func (h *haltingConn) Write(p []byte) (half int, _ error) {
	if halt := h.halt; halt != nil {
		h.halt = nil
		half, _ = h.Conn.Write(p[:len(p)/2])
		halt()
	}
	n, err := h.Conn.Write(p[half:])
	return half + n, err
}

func newDevices(w *world) *devices {
	status := w.MustStatus()
	d := &devices{w, w.t.TempDir(), [2]netip.AddrPort{netip.AddrPortFrom(status.VIP4, 8883), netip.AddrPortFrom(status.VIP6, 8883)}, map[string]*device{}}
	cmd := exec.Command("sh", "-ec", makeDeviceFiles)
	cmd.Dir = d.dir
	if said, err := cmd.CombinedOutput(); err != nil {
		w.t.Fatalf("%v: %s", err, said)
	}
	return d
}

func (d *devices) config(serverName, own string) *tls.Config {
	cert, err := tls.LoadX509KeyPair(filepath.Join(d.dir, own), filepath.Join(d.dir, own))
	d.check(err)
	root, err := os.ReadFile(filepath.Join(d.dir, "ca.pem"))
	d.check(err)
	config := &tls.Config{ServerName: serverName, RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{cert}}
	config.RootCAs.AppendCertsFromPEM(root)
	return config
}

// join takes each of the three ways in turn, with each version of TLS.
func (d *devices) join(i int, halt func()) *device {
	config := d.config([]string{"edge.test", "broker.test", "broker.test"}[i%3], "pump")
	config.MaxVersion = tls.VersionTLS12 + uint16(i%2)
	c := &device{Conn: tls.Client(&haltingConn{crowd.Dial(d.t, d.Fleet, d.at[i%3/2]), halt}, config), serverName: config.ServerName, slow: halt != nil}
	d.all[c.LocalAddr().String()] = c
	return c
}

// checkLog expects one line for each device, and one for the thief.
func (d *devices) checkLog() {
	var text []byte
	for giveUp := time.Now().Add(patience); bytes.Count(text, []byte("\n")) <= len(d.all); time.Sleep(10 * time.Millisecond) {
		if text, _ = os.ReadFile(filepath.Join(d.dir, "access.log")); time.Now().After(giveUp) {
			d.t.Fatalf("the log lacks lines:\n%s", text)
		}
	}
	for line := range bytes.Lines(text) {
		var e struct {
			Client, SNI, End string
			Name             string `json:"client_name"`
			Sent             uint64 `json:"bytes_from_client"`
			Moves            int
			Partial          bool
		}
		d.check(json.Unmarshal(line, &e))
		c := d.all[e.Client]
		switch delete(d.all, e.Client); {
		case c == nil && e.End == "handshake-failed" && bytes.Contains(line, []byte("is revoked")):
		case c == nil || e.SNI != c.serverName || e.Partial:
			d.t.Errorf("a wrong or second line: %s", line)
		// A reset may have cost it its last message.
		case c.serverName == "edge.test" && (e.Name != "pump" || e.Sent > c.sent.Load() || e.End == "closed" && e.Sent != c.sent.Load()):
			d.t.Errorf("a client that sent %d bytes has %s", c.sent.Load(), line)
		case e.Moves == 0 && !c.slow:
			d.t.Errorf("no move is counted in %s", line)
		}
	}
}
