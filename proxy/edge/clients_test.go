package edge

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/tidewater/relay/proxy/edge/clientcert"
	"github.com/tidewater/relay/proxy/internal/servertls"
	"github.com/tidewater/relay/proxy/internal/testcert"
)

// demand has the world's edges want certificates, and share their tickets.
func (w *world) demand(authorities, revoked string) {
	config, err := servertls.New([]servertls.Files{{Cert: w.cert.File, Key: w.cert.File}}, []string{"mqtt"}, func() []byte { return []byte("secret") })
	check(w, err)
	pool, err := servertls.LoadAuthorities(authorities)
	check(w, err)
	lists, err := clientcert.LoadRevoked(revoked)
	check(w, err)
	w.route.TLS = clientcert.Demand(config, pool, lists)
}

func (w *world) device(version uint16, cert tls.Certificate) *tls.Config {
	config := w.cert.Client.Clone()
	config.MaxVersion, config.NextProtos, config.ClientSessionCache = version, []string{"mqtt"}, tls.NewLRUClientSessionCache(1)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &cert, nil }
	return config
}

// echoes has the backend do that.
func (w *world) echoes() {
	go func() {
		for c, err := w.backend.Accept(); err == nil; c, err = w.backend.Accept() {
			go func() { _, _ = io.Copy(c, c); _ = c.Close() }()
		}
	}()
}

func (w *world) serves(at *listener, config *tls.Config) (served, resumed bool) {
	c := tls.Client(w.fleet.Dial(at), config)
	defer c.Close()
	_, _ = c.Write([]byte{1})
	_, err := c.Read(make([]byte, 1))
	return err == nil, c.ConnectionState().DidResume
}

func eachVersion(t *testing.T, test func(t *testing.T, version uint16)) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		t.Run(tls.VersionName(version), func(t *testing.T) { t.Parallel(); test(t, version) })
	}
}

func TestOnlyTheAuthoritiesUnrevokedClientsAreServed(t *testing.T) {
	eachVersion(t, func(t *testing.T, version uint16) {
		w, root, listless := newWorld(t, kind{}), testcert.NewAuthority(t, "root"), testcert.NewAuthority(t, "listless")
		sound, lost := root.Beneath("sound"), root.Beneath("lost")
		stolen, stolenBeneath := root.Issue("stolen"), sound.Issue("stolen")
		w.demand(testcert.File(t, slices.Concat(root.PEM(), lost.PEM(), listless.PEM())), testcert.File(t, append(root.Revoke(stolen, lost.Certificate), sound.Revoke(stolenBeneath)...)))
		w.start().echoes()
		for _, cert := range []tls.Certificate{root.Issue("a"), sound.Issue("b"), listless.Issue("c")} {
			if served, _ := w.serves(w.here, w.device(version, cert)); !served {
				t.Errorf("%v is refused", cert.Leaf.Subject)
			}
		}
		alone := lost.Issue("d")
		alone.Certificate = alone.Certificate[:1]
		for i, cert := range []tls.Certificate{{}, stolen, stolenBeneath, lost.Issue("e"), alone, testcert.NewAuthority(t, "root").Issue("a")} {
			if served, _ := w.serves(w.here, w.device(version, cert)); served {
				t.Errorf("client %d is served", i)
			}
		}
	})
}

func TestAClientThatShowsNoChainIsRefusedForAnyAuthorityAboveIt(t *testing.T) {
	eachVersion(t, func(t *testing.T, version uint16) {
		w, root := newWorld(t, kind{}), testcert.NewAuthority(t, "root")
		lost, renewed := root.Beneath("region"), root.Beneath("region")
		old, young := lost.Beneath("old factory"), renewed.Beneath("new factory")
		w.demand(testcert.File(t, slices.Concat(old.PEM(), young.PEM(), lost.PEM(), renewed.PEM(), root.PEM())), testcert.File(t, root.Revoke(lost.Certificate)))
		w.start().echoes()
		for want, factory := range map[bool]testcert.Authority{false: old, true: young} {
			cert := factory.Issue("device")
			cert.Certificate = cert.Certificate[:1]
			if served, _ := w.serves(w.here, w.device(version, cert)); served != want {
				t.Errorf("for a device of the %s, served is %v", factory.Leaf.Subject.CommonName, served)
			}
		}
	})
}

func TestAChangedFileBindsResumedSessionsOnEveryGateway(t *testing.T) {
	eachVersion(t, func(t *testing.T, version uint16) {
		w, root, dropped := newWorld(t, kind{}), testcert.NewAuthority(t, "root"), testcert.NewAuthority(t, "dropped")
		authorities, revoked := testcert.File(t, append(root.PEM(), dropped.PEM()...)), testcert.File(t, root.Revoke())
		w.demand(authorities, revoked)
		w.start().echoes()
		kept, stolen, orphan := root.Issue("kept"), root.Issue("stolen"), dropped.Issue("orphan")
		var sessions []*tls.Config
		for _, cert := range []tls.Certificate{kept, stolen, orphan} {
			config := w.device(version, cert)
			w.serves(w.here, config)
			if served, resumed := w.serves(w.there, config); !served || !resumed {
				t.Fatalf("served is %v, and resumed is %v", served, resumed)
			}
			sessions = append(sessions, config)
		}
		check(t, os.WriteFile(revoked, root.Revoke(stolen), 0o600))
		check(t, os.WriteFile(authorities, root.PEM(), 0o600))
		for _, cert := range []tls.Certificate{stolen, orphan} {
			await(t, "the files to be read", func() bool {
				served, _ := w.serves(w.here, w.device(version, cert))
				return !served
			})
		}
		for i, config := range sessions {
			if served, resumed := w.serves(w.there, config); served != (i == 0) || served && !resumed {
				t.Errorf("for session %d, served is %v, and resumed is %v", i, served, resumed)
			}
		}
	})
}

// fieldsOfHeader reads an IPv4 client's PROXY header, and returns what follows its addresses.
func fieldsOfHeader(t *testing.T, from io.Reader) string {
	start := make([]byte, 16)
	_, err := io.ReadFull(from, start)
	check(t, err)
	rest := make([]byte, binary.BigEndian.Uint16(start[14:]))
	_, err = io.ReadFull(from, rest)
	check(t, err)
	return string(rest[12:])
}

func TestTheHeaderHasTheClientsNames(t *testing.T) {
	w, root := newWorld(t, kind{}), testcert.NewAuthority(t, "root")
	w.demand(testcert.File(t, root.PEM()), testcert.File(t, root.Revoke()))
	w.route.ProxyProtocol = true
	w.start()
	const names, version = "\x01\x00\x04mqtt\x02\x00\x09edge.test", "\x00\x00\x00\x00\x21\x00\x07TLSv1.3"
	pump := w.device(tls.VersionTLS13, root.Issue("pump-7"))
	for _, c := range []struct {
		config *tls.Config
		want   string
	}{
		{pump, names + "\x20\x00\x18\x07" + version + "\x22\x00\x06pump-7"},
		{pump, names + "\x20\x00\x18\x05" + version + "\x22\x00\x06pump-7"}, // resumed
		{w.device(tls.VersionTLS13, root.Issue("admin\x00.pump")), names + "\x20\x00\x0f\x07" + version},
	} {
		client, backend := w.greet(w.fleet.Dial(w.here), true, tls.Client, c.config), w.accept()
		if got := fieldsOfHeader(t, backend); got != c.want {
			t.Errorf("the header has %q, want %q", got, c.want)
		}
		w.move()
		carries(t, client, backend)
		carries(t, backend, client)
	}
}
