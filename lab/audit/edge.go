package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
)

// edgePort is where relay-edge listens, and where it looks for the audit on the backbone's machine.
const edgePort = 7020

var edgeBackend = netip.AddrPortFrom(netip.MustParseAddr("198.18.3.1"), edgePort)

const proxySignature = "\r\n\r\n\x00\r\nQUIT\n\x21"

// A leg is what the backend had from one of the edge's connections.
type leg struct {
	client netip.AddrPort // by the PROXY header; zero if that was malformed
	got    []byte
	fin    bool // it ended cleanly

	egress      netip.AddrPort // its end on the gateways, which a later leg may use again
	open, ended instant
}

// edgeHabits adds a twin for each kind of echo client, which goes through the edge.
func edgeHabits() []habit {
	all := slices.Clone(habits)
	for _, h := range habits {
		if h.port == echoPort {
			h.kind, h.port = "edge-"+h.kind, edgePort
			all = append(all, h)
		}
	}
	return all
}

// startEdgeBackend echoes, and knows nothing of Relay. The record has every leg once stop has returned.
func (r *round) startEdgeBackend() (stop func()) {
	var ln net.Listener
	r.check(inNamespace(r.labName+"-backbone", func() (err error) {
		var config net.ListenConfig
		if r.probesLegs {
			config.KeepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: sec, Interval: sec, Count: 100}
		}
		ln, err = config.Listen(context.Background(), "tcp", ":"+strconv.Itoa(edgePort))
		return err
	}))
	if ln == nil {
		return func() {}
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		var all []net.Conn
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			all = append(all, c)
			serving.Go(func() { r.serveLeg(c) })
		}
		for _, c := range all {
			_ = c.Close()
		}
	})
	return func() {
		r.check(ln.Close())
		serving.Wait()
	}
}

func (r *round) serveLeg(c net.Conn) {
	defer c.Close()
	open := now()
	client, err := readProxyHeader(c)
	if err != nil {
		return // a dial that crossed with a move is closed unused
	}
	var got bytes.Buffer
	_, err = io.Copy(c, io.TeeReader(c, &got))
	l := leg{client, got.Bytes(), err == nil, netip.MustParseAddrPort(c.RemoteAddr().String()), open, now()}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.legs = append(r.record.legs, l)
}

func readProxyHeader(c io.Reader) (client netip.AddrPort, _ error) {
	head := make([]byte, 16)
	if _, err := io.ReadFull(c, head); err != nil {
		return client, err
	}
	size := map[string]int{proxySignature + "\x11\x00\x0c": 4, proxySignature + "\x21\x00\x24": 16}[string(head)]
	if size == 0 {
		return client, nil
	}
	ends := make([]byte, 2*size+4)
	_, err := io.ReadFull(c, ends)
	addr, _ := netip.AddrFromSlice(ends[:size])
	return netip.AddrPortFrom(addr, binary.BigEndian.Uint16(ends[2*size:])), err
}

// judgeLegs checks the streams to the backend. Those from it are judged as any echo's.
func (v *verdict) judgeLegs(r *record) {
	legs, changes := map[netip.AddrPort][]leg{}, 0
	for _, l := range r.legs {
		legs[l.client] = append(legs[l.client], l)
	}
	for _, c := range r.conns {
		if c.port != edgePort {
			continue
		}
		// A worker that crashes may end its connections with a FIN.
		own, lost := legs[c.local], slices.ContainsFunc(r.losses, func(l span) bool { return r.wasOn(c, l) })
		v.expect("E1", len(own) == 1 || len(own) == 0 && (lost || c.err != nil), "it reached the backend %d times: %v", len(own), story{r, c})
		for _, l := range own {
			v.expect("E2", bytes.HasPrefix(c.sent.bytes, l.got), "the backend got wrong bytes: %v", story{r, c})
			whole := l.fin && len(l.got) == len(c.sent.bytes)
			v.expect("E2", whole || lost || c.err != nil && !l.fin, "the backend got %d bytes (with a FIN: %v): %v", len(l.got), l.fin, story{r, c})
			changes += v.judgeLegsWire(r, c, l)
		}
		delete(legs, c.local)
	}
	for client := range legs {
		v.expect("E1", false, "a PROXY header named %v, which is no client", client)
	}
	if len(r.legs) > 0 {
		v.remark("%d pairs, whose legs changed sender %d times", len(r.legs), changes)
	}
}

// judgeLegsWire holds a leg to the rules for its client: one sender, rising timestamps, and silence from a drained gateway.
func (v *verdict) judgeLegsWire(r *record, c *conn, l leg) (changes int) {
	var sent []segment
	for _, s := range r.segments[l.egress] {
		if s.syn && s.at <= l.open {
			sent = nil // those were an earlier leg's
		} else if s.syn || s.at > l.ended {
			break
		}
		sent = append(sent, s)
	}
	v.expect("audit", len(sent) > 0, "no capture saw the leg %v of %v", l.egress, story{r, c})
	var own verdict
	changes = own.judgeTurns(r, c, turns(sent))
	own.judgeSilence(r, c, sent)
	v.expect("E3", len(own.violations) == 0, "on the leg %v: %s", l.egress, own.list(1, 1000))
	return changes
}
