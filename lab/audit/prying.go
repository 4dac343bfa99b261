package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

var clientsAddress = regexp.MustCompile(`198\.19\.\d+\.\d+|2001:db8:1:[0-9a-f:]+`)

// prying scrapes two agents far too often, and reads every log, while TLS connections move and many moves fail.
func prying(r *round) {
	var keyLog guest // for its locked buffer
	for _, port := range []uint16{tlsPort, wsPort} {
		r.join(50, habit{kind: "key-logging", port: port, pace: sec, talk: func(c *client) error {
			c.tls = c.tls.Clone()
			c.tls.KeyLogWriter = &keyLog
			return c.tidewater()
		}})
	}
	time.Sleep(3 * sec)
	var keys [][]byte
	for _, line := range slices.Concat(keyLog.said("CLIENT_TRAFFIC"), keyLog.said("SERVER_TRAFFIC")) {
		key, err := hex.DecodeString(strings.Fields(line)[2])
		r.check(err)
		keys = append(keys, key[:12], hex.AppendEncode(nil, key[:12]), base64.StdEncoding.AppendEncode(nil, key[:12]), bytes.Trim(fmt.Append(nil, key[:12]), "[]"))
	}
	showsAKey := func(text []byte) bool {
		return slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Contains(text, key) })
	}
	var pages atomic.Int32
	for i := range 100 {
		defer repeat(sec/5, func() {
			if page := r.scrape(gateways[i%2]); page != nil {
				pages.Add(1)
				r.expect("M2", !clientsAddress.Match(page) && !showsAKey(page), "the metrics show a key, or the client %q", clientsAddress.Find(page))
			}
		})()
	}
	r.shuffle(func() {
		for _, g := range gateways {
			r.suffer(outage{"pause " + g, "resume " + g, sec})
			r.suffer(outage{"kill-agent " + g, "restart-agent " + g, sec / 5})
		}
	})
	r.persist("M2", "drain gw1", func() bool { return r.drain("gw1", "--to gw2").exit == 0 })
	logs, _ := filepath.Glob(filepath.Join(r.lab.Dir, "nodes/*/log/*"))
	for _, path := range logs {
		text, err := os.ReadFile(path)
		r.check(err)
		r.expect("A6", !showsAKey(text), "%s shows a TLS secret", path)
	}
	r.expect("audit", len(keys) > 0 && len(logs) > 0 && pages.Load() > 0, "it had no keys, no logs or no pages")
	r.remark("%d pages and %d logs were searched for %d secrets", pages.Load(), len(logs), len(keys)/4)
}

// scrape returns an agent's metrics as a client's host sees them, or nil if it is turned away.
func (r *round) scrape(gateway string) []byte {
	dial := func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		err = inNamespace(r.lab.node("client1").Netns, func() (err error) {
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
			return err
		})
		return conn, err
	}
	scraper := http.Client{Timeout: 2 * sec, Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	response, err := scraper.Get(fmt.Sprintf("http://%v:7410/metrics", r.lab.node(gateway).Addrs[0]))
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if page, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return page
	}
	return nil
}

var negotiated = regexp.MustCompile(`\b(ts|sack|ecn|wscale:\d+,\d+)\b`)

// options compares what each connection has negotiated, as the kernel shows it before a drain and after.
func options(r *round) {
	for _, setting := range []string{"tcp_ecn=1", "tcp_timestamps=0", "tcp_sack=0", "tcp_window_scaling=0"} {
		r.load.betweenHandshakes(func() { r.on("client1", "sysctl", "net.ipv4."+setting) })
		r.join(100, habits[0])
		time.Sleep(sec)
	}
	look := func(gateway string) map[netip.AddrPort]string {
		all := map[netip.AddrPort]string{}
		for line := range strings.Lines(r.ss(gateway, "-HOtnio", "state", "established", "sport >= :7000 and sport <= :7003")) {
			c, err := netip.ParseAddrPort(strings.Fields(line)[3])
			r.check(err)
			line = strings.Replace(line, "wscale:0,0", "", 1) // repair mode has no other way to say that neither end scales
			all[netip.AddrPortFrom(c.Addr().Unmap(), c.Port())] = strings.Join(negotiated.FindAllString(line, -1), " ")
		}
		return all
	}
	before, kinds := look("gw1"), map[string]bool{}
	r.expect("D1", r.powerOff("gw1", "--to gw2"), "drain gw1 failed in a healthy fleet")
	after := look("gw2")
	for c, had := range before {
		has, there := after[c]
		r.expect("P13", there && has == had, "%v had %q, and has %q", c, had, has)
		kinds[had] = true
	}
	r.expect("audit", len(kinds) >= 5, "the clients negotiated only %v", kinds)
}
