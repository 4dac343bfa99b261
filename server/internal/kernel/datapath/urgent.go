package datapath

const urgentReach = 1 << 30 // URGENT_REACH of bpf/handoff/urgent.h

// UrgentByte returns the number of the furthest urgent byte that has lately come to a socket, which has received so many bytes.
func (g *Gate) UrgentByte(fd int, received uint64) (seq uint32, found bool) {
	var noted struct {
		Received uint64
		Seq, _   uint32
	}
	found = g.objects.UrgentBytes.Lookup(int32(fd), &noted) == nil
	return noted.Seq, found && received < noted.Received+urgentReach
}
