package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"

	"github.com/tidewater/relay/proxy/internal/hold"
)

const (
	secretVariable = "RELAY_PROXY_SECRET"
	// openVariable is no flag, so that it can be set before an upgrade.
	// It keeps a fleet whose log has no secret running, and is off since whoever can reach that log may forge messages. Set it only in a lab,
	// or until the log has its secret. There is no gain to measure. See journal/S6-log-open-to-all.md.
	openVariable = "RELAY_PROXY_OPEN_LOG"
)

type options struct {
	hold.Config
	listen, listenTLS, cert, key string
	publish, metrics             string
	publishWithoutKey            bool

	nats, natsCredentials, dataDir string
	logListen                      netip.AddrPort
	route, natsSyncs, openLog      bool
	replicas                       int
}

func (o options) servesClients() bool { return o.listen != "" || o.listenTLS != "" }

func parseOptions(args []string) (o options, err error) {
	flags := flag.NewFlagSet("relay-proxy", flag.ExitOnError)
	flags.Usage = func() {
		fmt.Fprintf(flags.Output(), "Usage: relay-proxy --backend URL [flags]\n\n$%s signs requests to the backend, and is needed to publish and to use the log.\n$%s=yes allows a log on a private address that has no secret.\nAn empty address turns its listener off.\n\n", secretVariable, openVariable)
		flags.PrintDefaults()
	}
	backend := flags.String("backend", "", "the `URL` that gets every request")
	flags.StringVar(&o.listen, "listen", ":7080", "the `address` for clients")
	// TLS needs a certificate, so it is off. Turn it on whenever clients cross the internet. There is no gain to measure. See
	// journal/proxy.md.
	flags.StringVar(&o.listenTLS, "listen-tls", "", "the `address` for clients over TLS")
	flags.StringVar(&o.cert, "cert", "", "the certificate chain's PEM `file`, which is read again when it changes")
	flags.StringVar(&o.key, "key", "", "the PEM `file` of its private key")
	flags.StringVar(&o.publish, "publish", "127.0.0.1:5561", "the `address` for publish calls")
	// This lets a backend on another host publish with no key. It is off since anybody who can reach the address could too. Turn it on only
	// where the network admits the backend alone. There is no gain to measure. See journal/S6-log-open-to-all.md.
	flags.BoolVar(&o.publishWithoutKey, "publish-without-key", false, "let anyone who can reach that address publish")
	// Metrics are off since each proxy on a host needs a port of its own for them. Give one wherever proxies are monitored. There is no gain
	// to measure, and no entry in the journal.
	flags.StringVar(&o.metrics, "metrics", "", "the `address` for /metrics")
	flags.StringVar(&o.Issuer, "issuer", "relay-proxy", "the `name` in Grip-Sig")
	flags.DurationVar(&o.Timeout, "backend-timeout", hold.DefaultTimeout, "how long the backend may take to answer")
	flags.DurationVar(&o.Outage, "backend-outage", hold.DefaultOutage, "how long a client with messages waits for a backend that cannot be reached, before it is closed")
	flags.IntVar(&o.Calls, "backend-calls", hold.DefaultCalls, "the most requests with WebSocket events that the backend has at once")
	flags.StringVar(&o.nats, "nats", "", "the log's NATS `servers`, with commas between; by default, this process runs the log")
	flags.StringVar(&o.natsCredentials, "nats-credentials", "", "a NATS credentials `file`")
	// With a NATS cluster, the log outlives a host: killing the leader of three lost nothing. This is off since the proxy's own log needs no
	// router, and with a cluster most proxies are fed by one. Turn it on in the few that are to feed the rest. No gain in speed was measured.
	// See journal/proxy-at-scale.md.
	flags.BoolVar(&o.route, "route", false, "create the log's stream in a NATS of your own, and feed other proxies from it")
	// This lets you use a NATS whose monitoring port is closed, and gains no speed. It is off since a power loss takes confirmed messages if
	// you are wrong. Turn it on only when you have seen that setting on every server. See journal/L2-log-power-loss.md.
	flags.BoolVar(&o.natsSyncs, "nats-syncs", false, "with --route: every server has sync_interval: always, though it cannot be asked at port 8222")
	flags.IntVar(&o.replicas, "replicas", 1, "of the stream that --route creates")
	flags.TextVar(&o.logListen, "log-listen", netip.MustParseAddrPort("127.0.0.1:4222"), "the `address` at which other proxies reach this one's log, if they have the same secret")
	flags.StringVar(&o.dataDir, "data-dir", cmp.Or(os.Getenv("STATE_DIRECTORY"), "relay-proxy-data"), "the `directory` for this one's log")
	_ = flags.Parse(args) // it exits
	o.Secret, o.openLog = []byte(os.Getenv(secretVariable)), os.Getenv(openVariable) == "yes"
	o.Backend, err = url.Parse(*backend)
	switch {
	case flags.NArg() > 0:
		return o, fmt.Errorf("%q is not a flag; see --help", flags.Arg(0))
	case o.servesClients() && (err != nil || o.Backend.Host == "" || o.Backend.RawQuery != "" || o.Backend.Scheme != "http" && o.Backend.Scheme != "https"):
		return o, errors.New("--backend needs a URL such as http://127.0.0.1:3000")
	case o.listenTLS != "" && (o.cert == "" || o.key == ""):
		return o, errors.New("--listen-tls needs --cert and --key")
	case o.Timeout <= 0 || o.Outage <= 0 || o.Calls <= 0:
		return o, errors.New("--backend-timeout, --backend-outage and --backend-calls must be positive")
	case o.publish != "" && len(o.Secret) == 0 && !o.publishWithoutKey && !isLoopback(o.publish):
		return o, fmt.Errorf("publishing on %s needs a key: set $%s", o.publish, secretVariable)
	case o.nats == "" && len(o.Secret) == 0 && !isPrivate(o.logListen.Addr()):
		return o, fmt.Errorf("a log on %s needs a key: set $%s, here and for every proxy", o.logListen, secretVariable)
	case o.nats == "" && len(o.Secret) == 0 && !o.logListen.Addr().IsLoopback() && !o.openLog && !predatesKeys(o.dataDir):
		return o, fmt.Errorf("a log on %s needs a key: set $%s, here and for every proxy. Or set $%s=yes, and whoever can reach it may read and forge every message", o.logListen, secretVariable, openVariable)
	}
	return o, nil
}

// isPrivate reports whether the internet has no way to addr. The prefixes are those of carriers' NAT, and of benchmarks.
func isPrivate(addr netip.Addr) bool {
	return addr.IsLoopback() || addr.IsPrivate() || netip.MustParsePrefix("100.64.0.0/10").Contains(addr) || netip.MustParsePrefix("198.18.0.0/15").Contains(addr)
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
