package datapath

import (
	"net"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"
)

func onDescriptor(t *testing.T, c *net.TCPConn, use func(fd int)) {
	raw, err := c.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { use(int(fd)) }))
}

func TestTheGateNotesWhereAnUrgentByteWas(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	arrivals := f.client.watchSegments()
	client, server := f.connectSilently(t)
	isSynAck := func(s *layers.TCP) bool { return s.SYN && s.ACK }
	await(t, "the SYN-ACK", func() bool { return slices.ContainsFunc(arrivals(), isSynAck) })
	first := arrivals()[slices.IndexFunc(arrivals(), isSynAck)].Ack
	onDescriptor(t, client, func(fd int) { must(t, unix.Send(fd, []byte("abc!"), unix.MSG_OOB)) })
	onDescriptor(t, server, func(fd int) {
		await(t, "a note of the fourth byte", func() bool { seq, found := f.gate.UrgentByte(fd, 4); return found && seq == first+3 })
		if _, found := f.gate.UrgentByte(fd, 1<<32-10); found {
			t.Error("it still counts when its number comes round again")
		}
	})
}
