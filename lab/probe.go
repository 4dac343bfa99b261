package lab

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/lab/fabric"
)

const (
	probeTimeout  = time.Second
	loginsTimeout = 10 * time.Second
)

// awaitServices returns when every service answers on both VIPs.
func (l *Lab) awaitServices(ctx context.Context) error {
	for _, vip := range []netip.Addr{fabric.VIP4, fabric.VIP6} {
		for _, s := range l.services(l.withRole(Gateway)[0]) {
			if s.ports[0] == interfacePort || s.program.Role == edgeName {
				continue // it may not speak in lines, or has no backend yet
			}
			addr := netip.AddrPortFrom(vip, s.ports[0]).String()
			if err := poll(ctx, func() error { return l.probe(ctx, addr) }); err != nil {
				return fmt.Errorf("no answer from %s: %w%s", addr, err, l.Logs(3))
			}
		}
	}
	return nil
}

// probe sends a line and expects one back. Tidewater's is a refusal, so the
// count of logins stays at zero.
func (l *Lab) probe(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := l.Dial(ctx, addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	context.AfterFunc(ctx, func() { conn.Close() })
	if _, err := io.WriteString(conn, "PING lab\n"); err != nil {
		return err
	}
	_, err = bufio.NewReader(conn).ReadString('\n')
	return err
}

// logins asks the auth service how many it has served.
func (l *Lab) logins(ctx context.Context) (int64, error) {
	client := http.Client{Timeout: loginsTimeout, Transport: &http.Transport{
		DialContext:       func(ctx context.Context, _, addr string) (net.Conn, error) { return l.Dial(ctx, addr) },
		DisableKeepAlives: true,
	}}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s:%d/logins", l.backbone.addr(), authPort), nil)
	if err != nil {
		return 0, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	var count int64
	err = json.NewDecoder(resp.Body).Decode(&count)
	return count, err
}
