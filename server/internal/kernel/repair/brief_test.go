package repair

import "testing"

func TestABriefSnapshotActivatesASocket(t *testing.T) {
	t.Parallel()
	c := newFleet(t, ipv4).dial()
	c.leaveUnread(3000)
	c.server.offer(8 << 20)
	z := c.dump()
	z.restore()
	z.snap = z.snap.Brief()
	z.activate()
	z.finish()
}
