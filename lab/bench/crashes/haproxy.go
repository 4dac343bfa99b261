package crashes

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fleet"
)

const plainPort = 7100

// The timeouts are Debian's, and the checks have their defaults. Without shutdown-sessions, clients would wait for a timeout.
const haproxyConfig = `global
	maxconn 9000
defaults
	mode tcp
	timeout connect 5s
	timeout client 50s
	timeout server 50s
	default-server check on-marked-down shutdown-sessions
listen echo
	bind %v
	balance roundrobin
`

// startHAProxy runs it on a host of its own until the lab goes, before a plain echo server on each gateway.
func startHAProxy(ctx context.Context, f fleet.Fleet, status lab.Status) (netip.AddrPort, error) {
	host := status.Node("client2")
	addr := netip.AddrPortFrom(host.Addrs[0], plainPort)
	config := fmt.Appendf(nil, haproxyConfig, addr)
	for _, g := range status.Role(lab.Gateway) {
		server := netip.AddrPortFrom(g.Addrs[0], plainPort)
		if err := g.Enter(func() error { return serveEchoes(ctx, server) }); err != nil {
			return addr, err
		}
		config = fmt.Appendf(config, "\tserver %s %v\n", g.Name, server)
	}
	path := filepath.Join(status.Dir, "haproxy.cfg")
	if err := os.WriteFile(path, config, 0o600); err != nil {
		return addr, err
	}
	if said, err := f.Exec(host.Name, "haproxy", "-D", "-f", path).CombinedOutput(); err != nil {
		return addr, fmt.Errorf("start haproxy, from Debian's package: %w: %s", err, said)
	}
	return addr, nil
}

func serveEchoes(ctx context.Context, addr netip.AddrPort) error {
	ln, err := net.Listen("tcp", addr.String())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { ln.Close() })
	go func() {
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			go func() {
				defer context.AfterFunc(ctx, func() { c.Close() })()
				defer c.Close()
				// The wrapper keeps Go from taking a pipe for each connection. The client checks the outcome.
				plain := struct{ io.ReadWriter }{c}
				_, _ = io.CopyBuffer(plain, plain, make([]byte, messageSize))
			}()
		}
	}()
	return nil
}
