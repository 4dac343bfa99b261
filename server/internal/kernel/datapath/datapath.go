// Package datapath loads and drives the eBPF programs that carry clients'
// packets: the [Front], which tunnels each to the owner of its bucket, and the
// [Gate], which delivers, holds, forwards or fences them on a gateway.
//
// Maps and links are pinned, so a datapath keeps running, with its last
// routes, when its process is gone. Open one, set its routes, and then Attach
// it, all from the network namespace of its link. Every method is safe for
// concurrent use, and none may be called after Close.
package datapath

//go:generate go tool bpf2go -cc clang-14 -strip llvm-strip-14 -target bpfel -no-global-types -type constants -type counter front bpf/front.c -- -mcpu=v3 -Wall -Werror -idirafter /usr/include/x86_64-linux-gnu -idirafter /usr/include/aarch64-linux-gnu
//go:generate go tool bpf2go -cc clang-14 -strip llvm-strip-14 -target bpfel -no-global-types gate bpf/gate.c -- -mcpu=v3 -Wall -Werror -idirafter /usr/include/x86_64-linux-gnu -idirafter /usr/include/aarch64-linux-gnu
//go:generate go tool bpf2go -cc clang-14 -strip llvm-strip-14 -target bpfel -no-global-types binds bpf/binds.c -- -mcpu=v3 -Wall -Werror -idirafter /usr/include/x86_64-linux-gnu -idirafter /usr/include/aarch64-linux-gnu

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/nic"
)

const (
	// TunnelPort is the UDP port to which fronts and gates tunnel packets, and send signals.
	TunnelPort = 7401
	// TunnelOverhead is how many bytes the tunnel adds to a packet.
	TunnelOverhead = 36
	// MinMTU carries, in the tunnel, the size below which no IPv6 client will go.
	MinMTU = 1280 + TunnelOverhead

	MaxVIPs = len(settings{}.Vips)
)

// Config describes the node on which a front or a gate runs.
type Config struct {
	Link   string     // the Ethernet link that carries the service's traffic
	Addr   netip.Addr // this node, IPv4
	Layout steering.Layout
	PinDir string // on bpffs; made if missing
	MTU    int    // between the fleet's nodes. The link's own applies if that is less, or this is zero.

	Behind time.Duration // how far this host's time of day is behind the fleet's. Only the first node of a boot heeds it.

	KeptHold *os.File // the last gate's [Gate.HoldDevice], or nil. It stays the caller's to close.
	Firewall *os.File // a gate's [firewall.Holder.Lasting]

	OpenPorts []uint16 // a gate's, on which anybody's listener may answer

	OwnKernel bool // for tests, whose hosts are all namespaces: act as in a host's first
}

func (c Config) validate() error {
	switch {
	case !c.Addr.Is4():
		return fmt.Errorf("the node's address must be IPv4, not %v", c.Addr)
	case bits.OnesCount32(c.Layout.Buckets) != 1:
		return fmt.Errorf("the number of buckets must be a power of two, not %d", c.Layout.Buckets)
	case len(c.Layout.VIPs) == 0 || len(c.Layout.VIPs) > MaxVIPs:
		return fmt.Errorf("there must be 1 to %d VIPs, not %d", MaxVIPs, len(c.Layout.VIPs))
	case c.PinDir == "":
		return errors.New("no directory was given for pinned maps")
	}
	return c.Layout.CheckEgress([]netip.Addr{c.Addr})
}

// settings are the programs' constants. Both declare the same struct.
type settings frontConstants

func (c Config) settings() (settings, error) {
	link, err := net.InterfaceByName(c.Link)
	if err != nil {
		return settings{}, fmt.Errorf("link %q: %w", c.Link, err)
	}
	if err := nic.CheckTop(link.Index); err != nil {
		return settings{}, err
	}
	mtu := min(link.MTU, cmp.Or(c.MTU, link.MTU))
	if mtu < MinMTU {
		return settings{}, fmt.Errorf("an MTU of %d on %s leaves no room for the tunnel: raise it to %d or more", mtu, c.Link, MinMTU)
	}
	s := layoutSettings(c.Layout)
	s.Addr, s.Link, s.Mtu = packAddr(c.Addr), uint32(link.Index), uint32(mtu)
	return s, nil
}

func layoutSettings(l steering.Layout) settings {
	s := settings{
		HashKey:    [2]uint64{binary.LittleEndian.Uint64(l.HashKey[:]), binary.LittleEndian.Uint64(l.HashKey[8:])},
		VipCount:   uint32(len(l.VIPs)),
		BucketMask: l.Buckets - 1,
	}
	for i, vip := range l.VIPs {
		s.Vips[i] = vip.As16()
	}
	s.setEgress(l)
	return s
}
