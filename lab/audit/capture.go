package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"
)

// inNamespace runs f on a thread that enters the namespace and dies there.
func inNamespace(name string, f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		ns, err := os.Open("/run/netns/" + name)
		if err != nil {
			done <- err
			return
		}
		defer ns.Close()
		if err = unix.Setns(int(ns.Fd()), unix.CLONE_NEWNET); err == nil {
			err = f()
		}
		done <- err
	}()
	return <-done
}

// The main thread cannot die, so keep inNamespace off it.
func init() { runtime.LockOSThread() }

// A capture collects what one boot of one gateway sends from the VIPs, and to the edge's backend.
type capture struct {
	fd       int
	stopping atomic.Bool
	done     chan error
	segments map[netip.AddrPort][]segment
}

var outgoingHeaders = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: 0xfffff004}, // the packet's type
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.PACKET_OUTGOING, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 192},
	{Code: unix.BPF_RET | unix.BPF_K},
}

func startCapture(n node, vips [2]netip.Addr) (*capture, error) {
	c := &capture{done: make(chan error), segments: map[netip.AddrPort][]segment{}}
	err := inNamespace(n.Netns, func() error {
		link, err := net.InterfaceByName(n.Link)
		if err != nil {
			return err
		}
		if c.fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
		filter := unix.SockFprog{Len: uint16(len(outgoingHeaders)), Filter: &outgoingHeaders[0]}
		everything := binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})
		return errors.Join(
			unix.SetsockoptSockFprog(c.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter),
			unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 128<<20),
			unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
			unix.Bind(c.fd, &unix.SockaddrLinklayer{Protocol: everything, Ifindex: link.Index}))
	})
	if err != nil {
		return nil, fmt.Errorf("capture on %s: %w", n.Name, err)
	}
	go func() { c.done <- c.collect(n.Name, vips) }()
	return c, nil
}

func (c *capture) collect(gateway string, vips [2]netip.Addr) error {
	frame, oob := make([]byte, 192), make([]byte, 64)
	for {
		n, _, _, _, err := unix.Recvmsg(c.fd, frame, oob, unix.MSG_DONTWAIT)
		switch {
		case errors.Is(err, unix.EAGAIN) && c.stopping.Load():
			return nil
		case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.ENETDOWN):
			time.Sleep(20 * time.Millisecond)
			continue
		case err != nil:
			return err
		}
		packet := gopacket.NewPacket(frame[:n], layers.LayerTypeEthernet, gopacket.NoCopy)
		tcp, ok := packet.TransportLayer().(*layers.TCP)
		if !ok {
			continue
		}
		ends := packet.NetworkLayer().NetworkFlow()
		from, _ := netip.AddrFromSlice(ends.Src().Raw())
		to, _ := netip.AddrFromSlice(ends.Dst().Raw())
		end := netip.AddrPortFrom(to, uint16(tcp.DstPort))
		if from != vips[0] && from != vips[1] {
			if end != edgeBackend {
				continue
			}
			end = netip.AddrPortFrom(from, uint16(tcp.SrcPort))
		}
		stamp := oob[unix.CmsgLen(0):]
		at := time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:])))
		s := segment{at: at.Sub(began), gateway: gateway, syn: tcp.SYN, rst: tcp.RST}
		if tcp.ACK {
			s.ack = tcp.Ack
		}
		for _, o := range tcp.Options {
			if o.OptionType == layers.TCPOptionKindTimestamps {
				s.timestamp = binary.BigEndian.Uint32(o.OptionData)
			}
		}
		c.segments[end] = append(c.segments[end], s)
	}
}

// stop fails if the capture is incomplete, since it would then prove nothing.
func (c *capture) stop() error {
	defer unix.Close(c.fd)
	c.stopping.Store(true)
	if err := <-c.done; err != nil {
		return err
	}
	stats, err := unix.GetsockoptTpacketStats(c.fd, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err == nil && stats.Drops > 0 {
		err = fmt.Errorf("the capture dropped %d packets", stats.Drops)
	}
	return err
}
