package edges

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench/cores"
	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/fabric"
)

const (
	backbone = "backbone"
	// The proxies pass feedPort to Tidewater's plain port, and mirrorPort to the mirror's.
	tidewaterPort, feedPort, mirrorPort = 7001, 7002, 7004

	startTimeout = time.Minute
)

var backboneAddr = fabric.Port{Zone: fabric.Services, Number: 1}.Addrs()[0]

type contender struct {
	name string
	bare bool // it has a host with no part of Relay, which its clients reach directly
	// command ends TLS on a port with a file that has both certificate and key.
	command func(t *trial, port uint16, pem string, backend netip.AddrPort) ([]string, error)
}

var relayEdge = contender{name: "relay-edge", command: func(t *trial, port uint16, pem string, backend netip.AddrPort) ([]string, error) {
	return []string{t.beside("relay-edge"), "--listen", fmt.Sprint(":", port), "--cert", pem, "--backend", backend.String()}, nil
}}

// haproxyConfig names the cipher that relay-edge chooses, which is faster than its own default.
const haproxyConfig = `global
  maxconn %d
  nbthread 1
  ssl-default-bind-ciphersuites TLS_AES_128_GCM_SHA256
listen edge
  mode tcp
  timeout connect 5s
  timeout client 1h
  timeout server 1h
  bind :::%d v4v6 ssl crt %q
  server backend %s
`

var haproxy = contender{"HAProxy", true, func(_ *trial, port uint16, pem string, backend netip.AddrPort) ([]string, error) {
	path := fmt.Sprint(pem, port, ".cfg")
	return []string{"haproxy", "-db", "-f", path}, os.WriteFile(path, fmt.Appendf(nil, haproxyConfig, pairsPerWorker+100, port, pem, backend), 0o600)
}}

func (t *trial) beside(program string) string {
	return filepath.Join(filepath.Dir(t.fleet.Relay), program)
}

// hosts are where the proxy runs. Every client begins on the first.
func (t *trial) hosts() []lab.NodeStatus {
	if t.bare {
		return t.lab.Role(lab.Client)[1:]
	}
	return t.lab.Role(lab.Gateway)
}

// addrs are where clients find it.
func (t *trial) addrs() (v4, v6 netip.Addr) {
	if !t.bare {
		return t.lab.VIP4, t.lab.VIP6
	}
	own := t.hosts()[0].Addrs
	return own[slices.IndexFunc(own, netip.Addr.Is4)], own[slices.IndexFunc(own, netip.Addr.Is6)]
}

// startProxies returns the processes of those on the first of the hosts.
func (t *trial) startProxies(ctx context.Context, port, backendPort uint16, hosts ...lab.NodeStatus) (first []int, _ error) {
	dir := filepath.Dir(t.lab.CAFile)
	pem := filepath.Join(dir, "both.pem")
	cert, errCert := os.ReadFile(filepath.Join(dir, pki.CertFile))
	key, errKey := os.ReadFile(filepath.Join(dir, pki.KeyFile))
	argv, errCommand := t.command(t, port, pem, netip.AddrPortFrom(backboneAddr, backendPort))
	opened, errLab := lab.Open(t.lab.Name)
	if err := errors.Join(errCert, errKey, errCommand, errLab, os.WriteFile(pem, append(cert, key...), 0o600)); err != nil {
		return nil, err
	}
	for i, host := range hosts {
		var prefix []string
		if !t.bare {
			socket, err := opened.AgentSocket(host.Name)
			if err != nil {
				return nil, err
			}
			prefix = []string{"env", "RELAY_AGENT=" + socket}
		}
		if t.Compare && i == 0 {
			prefix = append(prefix, "taskset", "-c", fmt.Sprint(t.cores[0]))
		}
		pids, err := t.start(ctx, host.Name, t.workers(), port, append(prefix, argv...)...)
		if err != nil {
			return nil, err
		} else if first == nil {
			first = pids
		}
	}
	return first, nil
}

// startTidewater runs it as any backend would be run, with no agent.
func (t *trial) startTidewater(ctx context.Context) ([]int, error) {
	secret, err := os.ReadFile(t.lab.LogSecretFile)
	if err != nil {
		return nil, err
	}
	return t.start(ctx, backbone, t.workers(), tidewaterPort, "env", "GOMAXPROCS=2", "RELAY_AGENT="+filepath.Join(t.lab.Dir, "none"),
		"RELAY_LOG_SECRET="+string(secret), t.beside("tidewater"), "gateway", "--name", backbone, "--backbone", backboneAddr.String())
}

// start runs copies of a program on a node until the trial ends, and waits until they listen on a port.
func (t *trial) start(ctx context.Context, node string, copies int, port uint16, argv ...string) (pids []int, _ error) {
	log, err := os.CreateTemp(t.lab.Dir, node+"-*.log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	for range copies {
		cmd := t.fleet.Exec(node, argv...)
		cmd.Stderr = log
		if err := cmd.Start(); err != nil {
			return nil, err
		}
		t.started, pids = append(t.started, cmd), append(pids, cmd.Process.Pid)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ctx.Err() == nil { // each look takes long enough
		listening, err := t.fleet.Exec(node, "ss", "-Hltn", fmt.Sprint("sport = :", port)).Output()
		if err != nil || bytes.Count(listening, []byte("\n")) == copies {
			return pids, err
		}
	}
	said, _ := os.ReadFile(log.Name())
	return nil, fmt.Errorf("waiting for port %d of %s: %w\n%s", port, node, ctx.Err(), said)
}

// keepOff keeps processes off the core of a proxy that is being compared.
func (t *trial) keepOff(pids ...int) error {
	if !t.Compare || len(t.cores) == 1 {
		return nil
	}
	return cores.Confine(pids, t.cores[1:])
}

// withAgent adds the source's agent to its proxies, since that dials for relay-edge and keeps track of its pairs.
func (t *trial) withAgent(proxies []int) []int {
	for _, p := range t.lab.Node(source).Processes {
		if p.Role == "agent" && !t.bare {
			return append([]int{p.PID}, proxies...)
		}
	}
	return proxies
}

// usage measures some proxies while f runs. The role "proxy" has all that their traffic needs.
func (t *trial) usage(proxies []int, f func() error) (meter.Usage, error) {
	m := meter.New(os.Getpid())
	m.Watch("proxy", slices.Concat(t.withAgent(proxies), t.carriers)...)
	before, errBefore := m.Read()
	err := f()
	after, errAfter := m.Read()
	used := after.Since(before)
	t.result.Stolen += used.Stolen
	return used, errors.Join(err, errBefore, errAfter)
}
