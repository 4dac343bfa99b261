package repair

import (
	"errors"
	"testing"
)

func urgentByteAt(seq uint32) DumpOptions {
	return DumpOptions{Insist: true, UrgentByte: func(int, uint64) (uint32, bool) { return seq, true }}
}

func TestAnUrgentByteThatWasReadEarlyIsNotOfferedAgain(t *testing.T) {
	t.Parallel()
	c := newFleet(t, ipv4).dial()
	options := urgentByteAt(c.dump().snap.Receive.Seq + 1000)
	c.abort()
	c.filter(loseSegmentAt(c.client.wrote))
	c.client.write(1000)
	c.client.sendUrgent('!')
	c.awaitUrgent()
	c.dumpWith(options) // it may move until the byte is read
	c.abort()
	c.expectUrgent('!')

	c.freeze()
	_, err := c.tryDump(options)
	c.expect("Dump declines", errors.Is(err, errUrgentReadEarly), true)
	c.abort()

	c.filter(nil)
	c.eventually("ACKs", func() bool { return c.client.unacknowledged() == 0 })
	c.readToMarkIfNeeded(1000)
	c.dumpWith(options).commit()
	if _, offered := c.server.socket().offeredUrgent(); offered {
		t.Error("the application can read it twice")
	}
}

func TestAnUrgentSegmentThatTheKernelDroppedHoldsUpNoMove(t *testing.T) {
	t.Parallel()
	c := newFleet(t, ipv4).dial()
	options := urgentByteAt(c.dump().snap.Receive.Seq + 7000)
	c.abort()
	c.filter(loseSegmentAt(c.client.wrote))
	c.client.write(6000)
	c.eventually("a SACK", func() bool { return c.client.info().Sacked > 0 })
	c.freeze()
	c.eventually("a dump", func() bool { _, err := c.tryDump(options); return err == nil })
}
