package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"golang.org/x/text/encoding/unicode"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/proxy/internal/publish"
	"github.com/tidewater/relay/proxy/internal/servertls"
)

// ownNATS starts a stock server that has all that the log needs, but for what change does.
func ownNATS(t *testing.T, change func(*server.Options)) *server.Server {
	host := backbonetest.Host().String()
	options := &server.Options{
		Host: host, Port: 14222, HTTPHost: host, HTTPPort: backbone.MonitorPort, NoSigs: true,
		JetStream: true, SyncAlways: true, JetStreamMaxStore: 1 << 31, JetStreamMaxMemory: 1 << 20, StoreDir: t.TempDir(),
	}
	change(options)
	own, err := server.NewServer(options)
	check(t, err)
	own.Start()
	t.Cleanup(own.Shutdown)
	if !own.ReadyForConnections(time.Minute) {
		t.Fatal("NATS has not started")
	}
	return own
}

func open(t *testing.T, args ...string) (*backbone.Client, error) {
	o, err := parseOptions(append(args, "--listen="))
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	log, _, err := openLog(ctx, o)
	return log, err
}

func join(t *testing.T, args ...string) error {
	_, err := open(t, args...)
	return err
}

// By default NATS confirms a message up to two minutes before that is on disk.
func TestANATSThatDoesNotSyncIsRefused(t *testing.T) {
	own := ownNATS(t, func(o *server.Options) { o.SyncAlways = false })
	o, err := parseOptions([]string{"--listen=", "--publish=", "--nats", own.ClientURL(), "--route"})
	check(t, err)
	ended := make(chan error, 1)
	go func() { ended <- run(o) }()
	select {
	case err = <-ended:
	case <-time.After(time.Minute):
	}
	if !errors.Is(err, backbone.ErrNoSync) {
		t.Errorf("the router's end: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := backbone.NewClient(ctx, own.ClientURL()).Publish(ctx, backbone.Publication{ID: "1", Topic: "news"}); err == nil {
		t.Error("a message was confirmed that a power loss would take")
	}
}

func TestEachServerIsAskedWhetherItSyncs(t *testing.T) {
	t.Parallel()
	good := ownNATS(t, func(*server.Options) {}).ClientURL()
	bad := ownNATS(t, func(o *server.Options) { o.SyncAlways = false }).ClientURL()
	silent := ownNATS(t, func(o *server.Options) { o.HTTPPort = 0 }).ClientURL()
	down := "nats://" + backbonetest.Host().String() + ":14222"
	for servers, allowed := range map[string]bool{good: true, good + "," + down: true, good + "," + bad: false, bad: false, silent: false} {
		if err := join(t, "--nats", servers, "--route"); allowed && err != nil || !allowed && !errors.Is(err, backbone.ErrNoSync) {
			t.Errorf("%s: %v", servers, err)
		}
	}
}

func TestAPasswordIsInNoMessage(t *testing.T) {
	own := ownNATS(t, func(o *server.Options) { o.Users = []*server.User{{Username: "guest", Password: "hunter2"}} }).Addr().String()
	said, err := os.Create(filepath.Join(t.TempDir(), "said"))
	check(t, err)
	log.SetOutput(said)
	defer log.SetOutput(os.Stderr)
	for _, password := range []string{"hunter2", "hunter3", "hunter/2", "hunter,2", "hunter#2", "hunter%"} {
		for _, route := range []string{"--route", "--route=false"} {
			err := join(t, "--nats", "nats://guest:"+password+"@"+own, route)
			if log.Print(err); (password == "hunter2") != (err == nil) || errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s: %v", password, err)
			}
		}
	}
	if text, _ := os.ReadFile(said.Name()); strings.Contains(string(text), "hunter") {
		t.Errorf("it has said:\n%s", text)
	}
}

func TestAnItemThatNATSCouldNeverStoreGets413(t *testing.T) {
	t.Parallel()
	log, err := open(t, "--nats", ownNATS(t, func(o *server.Options) { o.MaxPayload = 256 << 10 }).ClientURL(), "--route")
	check(t, err)
	for size, want := range map[int]int{200_000: http.StatusOK, 300_000: http.StatusRequestEntityTooLarge} {
		body, answer := `{"items":[{"channel":"news","ws-message":{"content":"`+strings.Repeat("x", size)+`"}}]}`, httptest.NewRecorder()
		if publish.Handler(log, nil).ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/publish", strings.NewReader(body))); answer.Code != want {
			t.Errorf("%d bytes got %d: %s", size, answer.Code, answer.Body)
		}
	}
}

// selfSigned returns a certificate, and then its key.
func selfSigned(t *testing.T, host string) []byte {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(host)}, NotAfter: time.Now().Add(time.Hour)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	check(t, err)
	key, _ := x509.MarshalPKCS8PrivateKey(private)
	return append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
}

// savedOnWindows returns files that have text, as editors there save it.
func savedOnWindows(t *testing.T, text []byte) (files []string) {
	crlf := strings.ReplaceAll(string(text), "\n", " \r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	check(t, err)
	for _, saved := range []string{crlf, "\xef\xbb\xbf" + crlf, wide} {
		files = append(files, filepath.Join(t.TempDir(), "saved.pem"))
		check(t, os.WriteFile(files[len(files)-1], []byte(saved), 0o600))
	}
	return files
}

func TestACertificateThatWindowsHasSavedIsTheSame(t *testing.T) {
	for _, file := range savedOnWindows(t, selfSigned(t, "192.0.2.1")) {
		if _, err := servertls.Load(servertls.Files{Cert: file, Key: file}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestANATSWithTLSIsAskedAtItsHTTPSPort(t *testing.T) {
	t.Parallel()
	var text []byte
	own := ownNATS(t, func(o *server.Options) {
		text = selfSigned(t, o.Host)
		pair, err := tls.X509KeyPair(text, text)
		check(t, err)
		o.TLS, o.TLSConfig, o.TLSTimeout, o.HTTPPort, o.HTTPSPort = true, &tls.Config{Certificates: []tls.Certificate{pair}}, 60, 0, backbone.MonitorPort
	})
	for _, authority := range savedOnWindows(t, text) {
		log, err := open(t, "--nats", own.ClientURL(), "--nats-ca", authority, "--route")
		check(t, err)
		_, err = log.Publish(t.Context(), backbone.Publication{ID: authority, Topic: "news"})
		check(t, err)
	}
	var unknown *tls.CertificateVerificationError
	if err := join(t, "--nats", own.Addr().String()); !errors.As(err, &unknown) {
		t.Errorf("without the authority: %v", err)
	}
}

// A server that was killed before it synced leaves the same files as this one. NATS syncs a file only when it writes to it.
func TestARetryIsNotConfirmedByAFileThatNATSHasNotSyncedSinceItsStart(t *testing.T) {
	t.Parallel()
	var options *server.Options
	own := ownNATS(t, func(o *server.Options) { options = o.Clone() })
	client, err := open(t, "--nats", own.ClientURL(), "--route")
	check(t, err)
	fileSize := func() int {
		info, err := os.Stat(filepath.Join(options.StoreDir, "jetstream/$G/streams/fanout/msgs/1.blk"))
		check(t, err)
		return int(info.Size())
	}
	var last backbone.Publication
	add := func(payload int) (grown int) {
		before := fileSize()
		last = backbone.Publication{ID: rand.Text(), Topic: "news", Payload: make([]byte, payload)}
		_, err := client.Publish(t.Context(), last)
		check(t, err)
		return fileSize() - before
	}
	const piece = 400_000
	overhead := add(piece) - piece
	for server.FileStoreMaxBlkSize-fileSize() > 2*piece {
		add(piece)
	}
	add(server.FileStoreMaxBlkSize - fileSize() - overhead)
	full := fileSize()
	own.Shutdown()
	own.WaitForShutdown()
	own = ownNATS(t, func(o *server.Options) { o.Host, o.HTTPHost, o.StoreDir = options.Host, options.Host, options.StoreDir })
	if _, err := backbone.NewClient(t.Context(), own.ClientURL()).Publish(t.Context(), last); err == nil && fileSize() == full {
		t.Error("the retry was confirmed, though no write has synced its copy's file")
	}
}
