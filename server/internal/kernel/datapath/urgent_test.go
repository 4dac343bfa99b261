package datapath

import (
	"net"
	"slices"
	"strings"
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
	synAck := arrivals()[slices.IndexFunc(arrivals(), isSynAck)]
	first := synAck.Ack
	onDescriptor(t, client, func(fd int) { must(t, unix.Send(fd, []byte("abc!"), unix.MSG_OOB)) })
	onDescriptor(t, server, func(fd int) {
		await(t, "a note of the fourth byte", func() bool { seq, found := f.gate.UrgentByte(fd, 4); return found && seq == first+3 })
		if _, found := f.gate.UrgentByte(fd, 1<<32-10); found {
			t.Error("it still counts when its number comes round again")
		}

		// These have whole checksums. Had the damaged one been noted, the nearer could not replace it.
		urgentAt := func(offset uint32) []byte {
			return segment(flow4.Client, flow4.Service, layers.TCP{ACK: true, URG: true, Urgent: 1, Seq: first + offset, Ack: synAck.Seq + 1, Window: 100}, []byte(strings.Repeat("odd", 67)))
		}
		damaged, delivered := urgentAt(2000), counters(t, f.gate)["delivered"]
		damaged[len(damaged)-1]++
		await(t, "the damaged one", func() bool { f.client.sendRaw(damaged); return counters(t, f.gate)["delivered"] > delivered+1 })
		f.client.sendRaw(urgentAt(1000))
		await(t, "a note of the sound one", func() bool { seq, _ := f.gate.UrgentByte(fd, 4); return seq == first+1000 })
	})
}
