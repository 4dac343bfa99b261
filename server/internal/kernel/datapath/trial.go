package datapath

// Another program can put itself ahead of the gate, and pass packets straight on. The kernel
// lists a link's programs only under RTNL, which a busy host holds for seconds. So before a
// handoff the gate is sent a trial packet, and the kernel is asked only if that does not arrive.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const markTrial = 0x524c1010 // MARK_TRIAL of bpf/marks.h

// trialGroup is set aside for experiments. It needs no route or neighbour, and no router passes it on.
var trialGroup = [4]byte{224, 0, 0, 254}

type trial struct {
	fd     int
	packet []byte
	seen   *atomic.Uint64
}

func (g *Gate) openTrial(self netip.Addr) error {
	seen, err := share[atomic.Uint64](&g.node, g.objects.Trials)
	if err != nil {
		return err
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if err != nil {
		return fmt.Errorf("open a socket to try the fence with: %w", err)
	}
	g.onClose(func() error { return unix.Close(fd) })
	if i := slices.IndexFunc(g.layout.VIPs, netip.Addr.Is4); i >= 0 {
		self = g.layout.VIPs[i]
	}
	g.trial = trial{fd, trialPacket(self), &seen[0]}
	return aimAtLink(fd, g.settings.Link, markTrial)
}

// aimAtLink is for a socket that sends to trialGroup.
func aimAtLink(fd int, link uint32, mark int) error {
	return errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, int(link)),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, mark),
		unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_MULTICAST_LOOP, 0))
}

// trialPacket is TCP, like what the fence must stop. It is a reset, which nobody answers.
func trialPacket(from netip.Addr) []byte {
	p := make([]byte, 40)
	p[0], p[8], p[9] = 0x45, 1, unix.IPPROTO_TCP
	copy(p[12:], from.Unmap().AsSlice())
	copy(p[16:], trialGroup[:])
	binary.BigEndian.PutUint16(p[32:], 5<<12|0x04)
	return p
}

// arrives relies on the packet meeting the link's programs within the call that sends it.
func (t trial) arrives() bool {
	before := t.seen.Load()
	_ = unix.Sendto(t.fd, t.packet, 0, &unix.SockaddrInet4{Addr: trialGroup}) // then it has not arrived
	return t.seen.Load() != before
}

// CheckFence fails if segments could leave the link without meeting the gate. If another program
// is in the way it first tries to get ahead of it, which can take seconds. It may outlive Close, and then fails.
func (g *Gate) CheckFence() error {
	g.closing.RLock()
	defer g.closing.RUnlock()
	if g.releases == nil {
		return errors.New("the gate is closed")
	}
	if g.trial.arrives() {
		return nil
	}
	changed, err := g.keepPlaces()
	if changed {
		g.overtaken.Store(true)
	}
	if err != nil {
		return err
	}
	return g.checkFirst()
}

// checkFirst allows only a front of this host ahead of the fence. Its own daemon keeps that one in place.
func (g *Gate) checkFirst() error {
	g.attaching.Lock()
	defer g.attaching.Unlock()
	fence := g.attachments["egress"]
	attached, err := attachedPrograms(fence.device, fence.hook)
	if err != nil {
		return err
	}
	place := slices.Index(attached, fence.id)
	if place == 0 {
		return nil
	}
	if front, err := g.leader(attached); err != nil || place == 1 && attached[0] == front {
		return err
	}
	return errors.New("another eBPF program runs ahead of Relay's: run 'relay doctor'")
}
