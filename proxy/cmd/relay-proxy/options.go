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
	"time"

	"github.com/tidewater/relay/fanout/door"
	"github.com/tidewater/relay/proxy/internal/decimal"
	"github.com/tidewater/relay/proxy/internal/hold"
)

const secretVariable = "RELAY_PROXY_SECRET"

type options struct {
	hold.Config
	listen, listenTLS, cert, key string
	publish, metrics             string
	publishWithoutKey            bool
	stopTimeout                  time.Duration

	nats, natsCredentials, natsCA string
	dataDir, logSecret            string
	logListen                     netip.AddrPort
	retention                     int64
	route                         bool
	replicas                      int
}

func (o options) servesClients() bool { return o.listen != "" || o.listenTLS != "" }

func parseOptions(args []string) (o options, err error) {
	flags := flag.NewFlagSet("relay-proxy", flag.ExitOnError)
	flags.Usage = func() {
		fmt.Fprintf(flags.Output(), "Usage: relay-proxy --backend URL [flags]\n\n$%s signs requests to the backend, and is needed to publish and to use the log.\nWithout it the log has $%s, or makes a secret, and keeps that in its --data-dir.\nAn empty address turns its listener off.\n\n", secretVariable, door.SecretVariable)
		flags.PrintDefaults()
	}
	backend := flags.String("backend", "", "the `URL` that gets every request")
	flags.StringVar(&o.listen, "listen", ":7080", "the `address` for clients")
	// TLS needs a certificate, so it is off. Turn it on whenever clients cross the internet. There is no gain to measure. See
	// journal/decisions/proxy.md.
	flags.StringVar(&o.listenTLS, "listen-tls", "", "the `address` for clients over TLS")
	flags.StringVar(&o.cert, "cert", "", "the certificate chain's PEM `file`, which is read again when it changes")
	flags.StringVar(&o.key, "key", "", "the PEM `file` of its private key")
	flags.StringVar(&o.publish, "publish", "127.0.0.1:5561", "the `address` for publish calls")
	// This lets a backend on another host publish with no key. It is off since anybody who can reach the address could too. Turn it on only
	// where the network admits the backend alone. There is no gain to measure. See journal/bugs/S6-log-open-to-all.md.
	flags.BoolVar(&o.publishWithoutKey, "publish-without-key", false, "let anyone who can reach that address publish")
	// Metrics are off since each proxy on a host needs a port of its own for them. Give one wherever proxies are monitored. There is no gain
	// to measure, and no entry in the journal.
	flags.StringVar(&o.metrics, "metrics", "", "the `address` for /metrics")
	flags.StringVar(&o.Issuer, "issuer", "relay-proxy", "the `name` in Grip-Sig")
	flags.DurationVar(&o.Timeout, "backend-timeout", 0, fmt.Sprintf("how long the backend may take to answer a request (default %v), or to ask for a WebSocket's events (default %v)", hold.DefaultRequestTimeout, hold.DefaultTimeout))
	flags.DurationVar(&o.Outage, "backend-outage", hold.DefaultOutage, "how long a client with messages waits for a backend that cannot be reached, before it is closed")
	o.Calls = hold.DefaultCalls
	flags.Var(decimal.Flag(&o.Calls), "backend-calls", "the greatest `number` of requests with WebSocket events that the backend has at once")
	// A limit is off since it loses what is still owed, and TCP ends a client that has gone within a quarter of an hour. Give one where a stop must
	// not wait for that, or for a backend that is away. There is no gain to measure. See journal/decisions/a-silent-client-is-left-to-tcp.md.
	flags.DurationVar(&o.stopTimeout, "stop-timeout", 0, "how long after SIGTERM it may go on, before it gives up what it still owes (default: no limit)")
	flags.StringVar(&o.nats, "nats", "", "the log's NATS `servers`, with commas between; by default, this process runs the log")
	flags.StringVar(&o.natsCredentials, "nats-credentials", "", "a NATS credentials `file`")
	flags.StringVar(&o.natsCA, "nats-ca", "", "the PEM `file` of the authority for your NATS's certificates, if the system does not trust it")
	// With a NATS cluster, the log outlives a host: killing the leader of three lost nothing. This is off since the proxy's own log needs no
	// router, and with a cluster most proxies are fed by one. Turn it on in the few that are to feed the rest. No gain in speed was measured.
	// See journal/decisions/proxy-at-scale.md.
	flags.BoolVar(&o.route, "route", false, "create the log's stream in a NATS of your own, and feed other proxies from it")
	flags.Var(decimal.Flag(&o.retention), "log-retention", "how many `bytes` of messages the log keeps, besides all of the last five minutes (default 1 GiB, or what it has); --route never lowers it")
	flags.Var(decimal.Flag(&o.replicas), "replicas", "the `number` of copies of the stream that --route sets up (default 1); one that has more keeps them")
	flags.TextVar(&o.logListen, "log-listen", netip.MustParseAddrPort("127.0.0.1:4222"), "the `address` at which other proxies reach this one's log, if they have the same secret")
	flags.StringVar(&o.dataDir, "data-dir", cmp.Or(os.Getenv("STATE_DIRECTORY"), "relay-proxy-data"), "the `directory` for this one's log")
	_ = flags.Parse(args) // it exits
	o.Secret = door.CleanSecret([]byte(os.Getenv(secretVariable)))
	o.logSecret = cmp.Or(string(o.Secret), string(door.CleanSecret([]byte(os.Getenv(door.SecretVariable)))))
	o.Backend, err = url.Parse(*backend)
	switch {
	case flags.NArg() > 0:
		return o, fmt.Errorf("%q is not a flag; see --help", flags.Arg(0))
	case o.servesClients() && (err != nil || o.Backend.Host == "" || o.Backend.RawQuery != "" || o.Backend.Scheme != "http" && o.Backend.Scheme != "https"):
		return o, errors.New("--backend needs a URL such as http://127.0.0.1:3000")
	case o.servesClients() && o.Backend.User != nil:
		return o, errors.New("--backend takes no user or password, since Authorization is the client's; have the backend check Grip-Sig")
	case o.listenTLS != "" && (o.cert == "" || o.key == ""):
		return o, errors.New("--listen-tls needs --cert and --key")
	case o.Timeout < 0 || o.Outage <= 0 || o.Calls <= 0:
		return o, errors.New("--backend-timeout, --backend-outage and --backend-calls must be positive")
	case o.stopTimeout < 0:
		return o, errors.New("--stop-timeout cannot be negative")
	case o.publish != "" && len(o.Secret) == 0 && !o.publishWithoutKey && !isLoopback(o.publish):
		return o, fmt.Errorf("publishing on %s needs a key: set $%s", o.publish, secretVariable)
	case o.retention != 0 && o.retention < 1<<20:
		return o, errors.New("--log-retention must be 1048576 or more")
	}
	return o, nil
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
