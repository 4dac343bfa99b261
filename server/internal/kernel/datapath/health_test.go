package datapath

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestTheDatapathAnswersHealthChecks(t *testing.T) {
	f := newFleet(t)
	client := http.Client{Timeout: time.Minute, Transport: &http.Transport{
		DialContext: func(_ context.Context, _, addr string) (conn net.Conn, err error) {
			f.client.Do(func() error { conn, err = net.Dial("tcp", addr); return nil })
			return conn, err
		},
	}}
	for _, offload := range []bool{true, false} {
		if !offload {
			f.client.Do(stopChecksumOffload)
		}
		for announced, open := range map[routing.Announcement][]bool{
			routing.Withdrawn: {false, false}, routing.Leaving: {false, false}, routing.Standby: {true, false}, routing.Preferred: {true, true},
		} {
			must(t, f.front.SetAnnouncement(announced))
			for i, port := range []uint16{HealthPort, PreferredHealthPort} {
				for _, addr := range []netip.Addr{frontAddr, vip4} {
					body, err := get(&client, netip.AddrPortFrom(addr, port))
					if open[i] && body != "ok\n" || !open[i] && !errors.Is(err, syscall.ECONNREFUSED) {
						t.Errorf("%v, at %v:%d: %q, %v", announced, addr, port, body, err)
					}
				}
			}
		}
	}
}

func TestAFrontNeverAnswersAnAnswer(t *testing.T) {
	f := detachedFront(t, layout.Buckets)
	must(t, f.SetAnnouncement(routing.Preferred))
	at, syn := netip.AddrPortFrom, layers.TCP{SYN: true}
	for name, c := range map[string]struct {
		from netip.AddrPort
		tcp  layers.TCP
		want verdict
	}{
		"a client's SYN":            {flow4.Client, syn, redirect},
		"a SYN-ACK":                 {flow4.Client, synAck, drop},
		"from a VIP":                {at(vip4, 7000), syn, drop},
		"from its own health check": {at(vip4, HealthPort), syn, drop},
		"another front's SYN-ACK":   {at(peerAddr, HealthPort), synAck, drop},
		"another front's FIN":       {at(peerAddr, PreferredHealthPort), layers.TCP{ACK: true, FIN: true}, drop},
	} {
		for _, to := range []netip.Addr{frontAddr, vip4} {
			v, _, err := run(f.objects.FrontIngress, arriving(segment(c.from, at(to, HealthPort), c.tcp, nil)))
			if err != nil || v != c.want {
				t.Errorf("%s, to %v: verdict %d, want %d; error %v", name, to, v, c.want, err)
			}
		}
	}
}

// The health check is IPv4 only, so over IPv6 its ports are a service's like any other.
func TestTheFenceCoversTheHealthPortsOverIPv6(t *testing.T) {
	g := detachedGate(t)
	for _, port := range []uint16{HealthPort, PreferredHealthPort} {
		flow := steering.NewFlow(flow6.Client, netip.AddrPortFrom(vip6, port))
		handoffIn(steering.Frozen).apply(t, g, flow)
		fate{verdict: drop, counter: "fenced"}.check(t, g, g.objects.GateEgress, leaving(segment(flow.Service, flow.Client, ack, []byte("x"))))
	}
}

// The gate does not fence those ports over IPv4, so nothing may reach them, even if it is no probe.
func TestNothingIsSteeredToAHealthPortOverIPv4(t *testing.T) {
	f := detachedFront(t, layout.Buckets)
	for _, port := range []uint16{HealthPort, PreferredHealthPort} {
		service := netip.AddrPortFrom(vip4, port)
		syn := segment(flow4.Client, service, layers.TCP{SYN: true}, nil)
		withOptions := slices.Insert(syn, 20, 1, 1, 1, 1)
		withOptions[0], withOptions[3] = withOptions[0]+1, withOptions[3]+4 // the header's length, and the packet's
		for _, packet := range [][]byte{withOptions, tooBig(vip4, segment(service, flow4.Client, ack, nil))} {
			fate{verdict: drop, counter: "drop_unsteered"}.check(t, f, f.objects.FrontIngress, arriving(packet))
		}
		flow := steering.NewFlow(flow6.Client, netip.AddrPortFrom(vip6, port))
		steered(layout, flow, request(flow)).check(t, f, f.objects.FrontIngress, arriving(request(flow)))
	}
}

func get(client *http.Client, addr netip.AddrPort) (string, error) {
	resp, err := client.Get("http://" + addr.String())
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return string(body), err
}

// stopChecksumOffload makes eth0's packets, and so the answers made of them, carry checksums that are checked.
func stopChecksumOffload() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	request := struct {
		name  [unix.IFNAMSIZ]byte
		value *[2]uint32
		_     [16]byte
	}{name: [unix.IFNAMSIZ]byte{'e', 't', 'h', '0'}, value: &[2]uint32{unix.ETHTOOL_STXCSUM, 0}}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return errno
	}
	return nil
}
