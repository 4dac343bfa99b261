package datapath

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// NoOwner is the owner of a port that is open, and is no user's.
const NoOwner = math.MaxUint32

// OpenPort lets connections to the VIPs begin on port, and records whose it is.
func (g *Gate) OpenPort(port uint16, owner uint32) error {
	if err := g.objects.Ports.Put(portKey(port), owner); err != nil {
		return fmt.Errorf("open port %d: %w", port, err)
	}
	return nil
}

// DelayRefusals has new clients of the workers' ports wait, for up to d, where they would be refused.
func (g *Gate) DelayRefusals(d time.Duration) error {
	return g.objects.Relief.Put(uint32(0), uint64(readClock(unix.CLOCK_BOOTTIME)+int64(d)))
}

// ClosePort drops port's SYNs. The connections that it has go on.
func (g *Gate) ClosePort(port uint16) error {
	return errors.Join(deleteIfPresent(g.objects.Ports, portKey(port)), deleteIfPresent(g.objects.WatchedPorts, portKey(port)))
}

// Ports returns the owner of each port that is open.
func (g *Gate) Ports() (map[uint16]uint32, error) {
	owners := map[uint16]uint32{}
	err := forEachInTrie(g.objects.Ports, func(port, owner uint32) { owners[uint16(port)] = owner })
	return owners, err
}

func portKey(port uint16) *trieKey[uint32] { return keyOf(uint32(port)) }

// ListPorts says on which ports anybody's listener may answer. On any other that has an owner, only that user's and root's may.
func (g *Gate) ListPorts(ports []uint16) error {
	var before []uint16
	err := forEachInTrie(g.objects.ListedPorts, func(port uint32, _ uint8) { before = append(before, uint16(port)) })
	for _, port := range before {
		if !slices.Contains(ports, port) {
			err = errors.Join(err, deleteIfPresent(g.objects.ListedPorts, portKey(port)))
		}
	}
	for _, port := range ports {
		err = errors.Join(err, g.objects.ListedPorts.Put(portKey(port), uint8(1)))
	}
	return err
}

// NoteListener tells the gate whose a listening socket is, which it cannot see in a SYN cookie.
func (g *Gate) NoteListener(fd int, user uint32) error {
	if err := g.objects.ListenerUsers.Put(int32(fd), user); err != nil {
		return fmt.Errorf("note whose listener it is: %w", err)
	}
	return nil
}
