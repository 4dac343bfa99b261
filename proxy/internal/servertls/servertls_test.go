package servertls

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/proxy/internal/testcert"
)

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func configOf(t *testing.T, secret string, certs ...testcert.Cert) *tls.Config {
	var files []Files
	for _, c := range certs {
		files = append(files, Files{c.File, c.File})
	}
	config, err := New(files, nil, func() []byte { return []byte(secret) })
	check(t, err)
	return config
}

func handshake(t *testing.T, server, client *tls.Config) tls.ConnectionState {
	t.Helper()
	ln, err := tls.Listen("tcp", "127.0.0.1:0", server)
	check(t, err)
	defer ln.Close()
	go func() {
		if c, err := ln.Accept(); err == nil {
			_, _ = c.Write([]byte("hello"))
			_ = c.Close()
		}
	}()
	c, err := tls.Dial("tcp", ln.Addr().String(), client)
	check(t, err)
	defer c.Close()
	_, err = io.ReadAll(c) // and so the ticket
	check(t, err)
	return c.ConnectionState()
}

func TestTheCertificateFollowsItsFiles(t *testing.T) {
	file := testcert.New(t, "first").File
	c, err := Load(Files{file, file})
	check(t, err)
	expect := func(name string) {
		t.Helper()
		c.currentWithin(0)
		if got := c.Current().Leaf.DNSNames[0]; got != name {
			t.Fatalf("got the %s, want the %s", got, name)
		}
	}
	for _, name := range []string{"second", "third"} {
		check(t, os.Rename(testcert.New(t, name).File, file))
		expect(name)
		check(t, os.Truncate(file, 100))
		expect(name)
	}
}

func TestAGoodFileIsSeenThoughNobodyAsksBeforeItBreaks(t *testing.T) {
	file, second := testcert.New(t, "first").File, testcert.New(t, "second").File
	synctest.Test(t, func(t *testing.T) {
		c, err := Load(Files{file, file})
		check(t, err)
		check(t, os.Rename(second, file))
		time.Sleep(time.Second)
		synctest.Wait()
		check(t, os.Truncate(file, 100))
		time.Sleep(time.Minute)
		if got := c.Current().Leaf.DNSNames[0]; got != "second" {
			t.Errorf("got the %s", got)
		}
	})
}

func TestSNIChoosesTheCertificate(t *testing.T) {
	config := configOf(t, "", testcert.New(t, "a.test"), testcert.New(t, "*.b.test"))
	for asked, want := range map[string]string{"a.test": "a.test", "www.b.test": "*.b.test", "c.test": "a.test", "": "a.test"} {
		if got := handshake(t, config, &tls.Config{ServerName: asked, InsecureSkipVerify: true}).PeerCertificates[0].DNSNames[0]; got != want {
			t.Errorf("%q got %s", asked, got)
		}
	}
}

func TestWhichWorkersResumeASession(t *testing.T) {
	cert := testcert.New(t, "a.test")
	for name, c := range map[string]struct {
		version       uint16
		first, second *tls.Config
		resumes       bool
	}{
		"the same key":                     {tls.VersionTLS13, configOf(t, "", cert), configOf(t, "", cert), true},
		"another key":                      {tls.VersionTLS13, configOf(t, "s", cert), configOf(t, "s", testcert.New(t, "a.test")), false},
		"another secret":                   {tls.VersionTLS13, configOf(t, "s", cert), configOf(t, "t", cert), false},
		"1.2 with a secret":                {tls.VersionTLS12, configOf(t, "s", cert), configOf(t, "s", cert), true},
		"1.2, which the key must not open": {tls.VersionTLS12, configOf(t, "", cert), configOf(t, "", cert), false},
		"1.2 at the same worker":           {tls.VersionTLS12, configOf(t, "", cert), nil, true},
	} {
		client := &tls.Config{MaxVersion: c.version, ServerName: "a.test", InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		handshake(t, c.first, client)
		if got := handshake(t, cmp.Or(c.second, c.first), client).DidResume; got != c.resumes {
			t.Errorf("%s: resumed is %v", name, got)
		}
	}
}

func TestATicketOpensFromTheDayBeforeUntilAWeekAfter(t *testing.T) {
	cert := testcert.New(t, "a.test")
	loaded, err := Load(Files{cert.File, cert.File})
	check(t, err)
	on := func(day int) *tls.Config {
		tickets := &tickets{certificate: loaded, now: func() time.Time { return time.Date(2030, 1, day, 0, 0, 0, 0, time.UTC) }}
		return &tls.Config{Certificates: cert.Server.Certificates, WrapSession: tickets.wrap, UnwrapSession: tickets.unwrap}
	}
	for day := -2; day <= ticketDays+1; day++ {
		cert.Client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		handshake(t, on(0), cert.Client)
		if got := handshake(t, on(day), cert.Client).DidResume; got != (day >= -1 && day <= ticketDays) {
			t.Errorf("on day %d, resumed is %v", day, got)
		}
	}
}

func TestAReplacedSecretOpensNoEarlierTicket(t *testing.T) {
	cert, file := testcert.New(t, "a.test"), t.TempDir()+"/secret"
	check(t, os.WriteFile(file, bytes.Repeat([]byte("a"), leastSecret), 0o600))
	secret, err := LoadSecret(file)
	check(t, err)
	config, err := New([]Files{{cert.File, cert.File}}, nil, secret.Current)
	check(t, err)
	cert.Client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	handshake(t, config, cert.Client)
	for _, letter := range []string{"a", "b"} {
		check(t, os.WriteFile(file, bytes.Repeat([]byte(letter), leastSecret), 0o600))
		secret.currentWithin(0)
		if got := handshake(t, config, cert.Client).DidResume; got != (letter == "a") {
			t.Errorf("with a secret of %s, resumed is %v", letter, got)
		}
	}
}

// oneSession offers its session to every name.
type oneSession struct{ *tls.ClientSessionState }

func (o *oneSession) Get(string) (*tls.ClientSessionState, bool) {
	return o.ClientSessionState, o.ClientSessionState != nil
}
func (o *oneSession) Put(_ string, s *tls.ClientSessionState) { o.ClientSessionState = s }

func TestASessionResumesOnlyUnderItsOwnName(t *testing.T) {
	a, b := testcert.New(t, "a.test"), testcert.New(t, "*.b.test")
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		for _, secret := range []string{"", "s"} {
			config := configOf(t, secret, a, b)
			for names, resumes := range map[[2]string]bool{
				{"a.test", "a.test"}: true, {"x.b.test", "X.B.test"}: true, {"", ""}: true,
				{"a.test", "x.b.test"}: false, {"x.b.test", "y.b.test"}: false, {"a.test", ""}: false, {"", "a.test"}: false,
			} {
				session := new(oneSession)
				as := func(name string) *tls.Config {
					return &tls.Config{MaxVersion: version, ServerName: name, InsecureSkipVerify: true, ClientSessionCache: session}
				}
				handshake(t, config, as(names[0]))
				if got := handshake(t, config, as(names[1])).DidResume; got != resumes {
					t.Errorf("%s, secret %q, names %q: resumed is %v", tls.VersionName(version), secret, names, got)
				}
			}
		}
	}
}

func TestReplacingOneCertificateVoidsOnlyItsOwnTickets(t *testing.T) {
	b := testcert.New(t, "b.test")
	before, after := configOf(t, "", testcert.New(t, "a.test"), b), configOf(t, "", testcert.New(t, "a.test"), b)
	for name, resumes := range map[string]bool{"a.test": false, "b.test": true} {
		client := &tls.Config{ServerName: name, InsecureSkipVerify: true, ClientSessionCache: new(oneSession)}
		handshake(t, before, client)
		if got := handshake(t, after, client).DidResume; got != resumes {
			t.Errorf("%s: resumed is %v", name, got)
		}
	}
}
