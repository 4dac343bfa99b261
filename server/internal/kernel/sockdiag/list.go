package sockdiag

// Between two datagrams of a dump, the kernel keeps its place as a count along one chain of its table. If a socket
// before that place goes, the next is passed over. So a long dump is repeated with datagrams of another size,
// until each stretch of the table has been inside one. A list that cannot be shown to be whole is an error.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Each size needs a socket of its own, since the kernel goes by the longest read that one has had.
var datagramSizes = [...]int{32 << 10, 31 << 10, 29 << 10, 26 << 10}

// maxDumps is far more than churn has been seen to need, since the error stops an agent.
const maxDumps = 16

var errNotWhole = errors.New("sockets keep closing where the kernel's list may skip one")

// A dump has the indexes of its sockets in a listing, and this wherever some may be missing.
const seam = -1

// A listing is the union of one family's dumps.
type listing struct {
	sockets []Socket
	seen    []sighting // for each
	indexes map[uint64]int32
	dumps   [][]int32
}

type sighting struct {
	dumps    int // in a row, from the first
	timeWait bool
}

// List returns every socket but the listeners. Only one that opens or closes meanwhile may be missed.
func (c *Conn) List() ([]Socket, error) { return c.list(connected, func() {}) }

// Connections is List without the handshakes, of which a flood leaves many.
func (c *Conn) Connections() ([]Socket, error) { return c.list(established, func() {}) }

func (c *Conn) list(states uint32, afterDatagram func()) (all []Socket, _ error) {
	c.listing.Lock()
	defer c.listing.Unlock()
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		req := newRequest(family)
		req.States = states
		sockets, err := c.listFamily(req, afterDatagram)
		if err != nil {
			return nil, fmt.Errorf("listing sockets: %w", err)
		}
		all = append(all, sockets...)
	}
	return slices.DeleteFunc(all, func(s Socket) bool { return s.State == None }), nil
}

func (c *Conn) listFamily(req request, afterDatagram func()) ([]Socket, error) {
	l := listing{indexes: map[uint64]int32{}}
	for try := range maxDumps {
		i := try % len(datagramSizes)
		if err := l.dump(c.listers[i], datagramSizes[i], req, afterDatagram); err != nil {
			return nil, err
		}
		if l.isWhole() || l.triedEverySize() && l.isQuiet() {
			return l.sockets, nil
		}
	}
	return nil, errNotWhole
}

func (l *listing) triedEverySize() bool { return len(l.dumps) >= len(datagramSizes) }

// isQuiet reports whether the last two dumps have the same sockets, so that none which either has can have caused a skip.
// A kernel that is short of memory sends pages whatever the size, and then the seams of a quiet table never move.
func (l *listing) isQuiet() bool {
	sockets := func(dump []int32) []int32 {
		return slices.DeleteFunc(slices.Clone(dump), func(i int32) bool { return i == seam })
	}
	return slices.Equal(sockets(l.dumps[len(l.dumps)-2]), sockets(l.dumps[len(l.dumps)-1]))
}

func (l *listing) dump(lister *os.File, size int, req request, afterDatagram func()) error {
	ask := nl.NewNetlinkRequest(unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
	ask.AddRawData(req.marshal())
	if _, err := lister.Write(ask.Serialize()); err != nil {
		return err
	}
	var dump []int32
	for buf, begun := make([]byte, size), false; ; begun = true {
		n, err := lister.Read(buf)
		if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(buf[:n])
		if err != nil {
			return err
		}
		for i, m := range messages {
			if m.Header.Type == unix.NLMSG_DONE || m.Header.Type == unix.NLMSG_ERROR {
				l.dumps = append(l.dumps, dump)
				return errorIn(m)
			}
			r, err := parseReply(m.Data)
			if err != nil {
				return err
			}
			if i == 0 && begun {
				dump = append(dump, seam)
			}
			dump = append(dump, l.add(r))
		}
		// After a full datagram the last socket may be missing too. One as long as a page may be full, if the kernel
		// had no more. But so is a whole list of some thirty sockets, at every size.
		if fills(n, size) || !l.triedEverySize() && fills(n, min(os.Getpagesize(), 8<<10)) {
			dump = append(dump, seam)
		}
		afterDatagram()
	}
}

func errorIn(m syscall.NetlinkMessage) error {
	if code := int32(binary.NativeEndian.Uint32(m.Data)); code < 0 {
		return unix.Errno(-code)
	}
	return nil
}

func fills(length, room int) bool { return length <= room && length > room-1024 }

func (l *listing) add(r reply) int32 {
	i, known := l.indexes[r.soCookie()]
	if !known {
		i = int32(len(l.sockets))
		l.indexes[r.soCookie()] = i
		l.sockets, l.seen = append(l.sockets, Socket{}), append(l.seen, sighting{timeWait: r.timeWait})
	}
	// A TIME_WAIT has its socket's cookie, but may have another place.
	if s := &l.seen[i]; s.dumps == len(l.dumps) && s.timeWait == r.timeWait {
		s.dumps++
	}
	l.sockets[i] = r.Socket
	return i
}

// isWhole divides the table into stretches, at the sockets that every dump has.
// One that none has would lie in a stretch where all have a seam.
func (l *listing) isWhole() bool {
	seams := make([]int, len(l.sockets)+1) // by stretch, in how many dumps
	passed := make([]bool, len(l.sockets))
	for d, dump := range l.dumps {
		stretch := 0
		clear(passed)
		for _, i := range dump {
			if i == seam && seams[stretch] == d {
				seams[stretch]++
			} else if i != seam && l.seen[i].dumps == len(l.dumps) && !passed[i] {
				stretch, passed[i] = stretch+1, true
			}
		}
	}
	return !slices.Contains(seams, len(l.dumps))
}
