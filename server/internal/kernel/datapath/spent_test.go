package datapath

import (
	"net"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"
)

// The client hears nothing after the SYN-ACK. Its connection leaves and dies, and its bucket comes back.
func TestACookieIsNotTakenAgainOnceItsConnectionHasLeft(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.Sysctl("net.ipv4.tcp_syncookies", "2")
	f.client.Run("nft", "add table inet deaf; add chain inet deaf in { type filter hook input priority 0; }; add rule inet deaf in tcp sport 7000 drop")
	accepted := make(chan *net.TCPConn, 3)
	var ln net.Listener
	f.gateway.Do(func() (err error) { ln, err = net.Listen("tcp", flow4.Service.String()); return err })
	defer ln.Close()
	go func() {
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			accepted <- c.(*net.TCPConn)
		}
	}()
	arrivals := f.client.watchSegments()
	connect := func(seq uint32) (request []byte) {
		answers := func(s *layers.TCP) bool { return s.SYN && s.Ack == seq+1 }
		f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true, Seq: seq}, nil))
		await(t, "a cookie", func() bool { return slices.ContainsFunc(arrivals(), answers) })
		cookie := arrivals()[slices.IndexFunc(arrivals(), answers)].Seq
		request = segment(flow4.Client, flow4.Service, layers.TCP{ACK: true, Seq: seq + 1, Ack: cookie + 1, Window: 1000}, []byte{1})
		f.client.sendRaw(request)
		await(t, "a connection", func() bool { return len(accepted) > 0 })
		return request
	}

	request := connect(1000)
	must(t, f.gate.SpendCookie(flow4))
	_, err := f.gate.sweepSpentCookies()
	must(t, err)
	server := <-accepted
	must(t, server.SetLinger(0))
	must(t, server.Close())
	await(t, "a repeat's fate", func() bool {
		f.client.sendRaw(request)
		return len(accepted) > 0 || slices.ContainsFunc(arrivals(), func(s *layers.TCP) bool { return s.RST && !s.ACK })
	})
	if len(accepted) > 0 {
		t.Fatal("it was accepted again")
	}
	connect(1 << 30) // the tuple's next client
	must(t, (<-accepted).Close())
}
