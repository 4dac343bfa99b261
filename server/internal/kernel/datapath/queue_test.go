package datapath

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"
)

func TestTheQueueIsNotClearedWhileAnEarlierSegmentWaits(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	release := f.fillLink(t)
	queued := time.Duration(readClock(unix.CLOCK_MONOTONIC))
	for range 3 {
		if f.gate.QueueCleared() >= queued {
			t.Fatal("it is said to have left")
		}
	}
	release(func(*layers.TCP) bool { return true })
	await(t, "the queue to clear", func() bool { return f.gate.QueueCleared() >= queued })
}

func TestAQueueThatRefusesEveryMarkerIsNotAwaitedForEver(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.Run("tc", "qdisc", "add", "dev", "eth0", "root", "bfifo", "limit", "1")
	if f.gate.QueueCleared() != 0 {
		t.Fatal("a refusal passed for a departure")
	}
	if f.gate.ordinaryLine.refusedSince -= longestRefusal; f.gate.QueueCleared() == 0 {
		t.Error("it is still awaited")
	}
}

func TestAFrontOnTheSameHostLetsMarkersOut(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	if f.gateway.openFront(); f.gate.QueueCleared() == 0 && f.gate.ordinaryLine.refusedSince != 0 {
		t.Error("it was refused")
	}
}

func TestAChallengeIsAwaitedInAQueueWithNoPriorities(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	client, _ := f.connectSilently(t)
	f.succeed(t)
	beat := f.unansweredHeartbeat()
	f.gateway.Run("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "8bit", "burst", "200", "limit", "1000000")
	if f.gate.CloneQueued(flow4) {
		t.Fatal("a flow that has had no clone must wait")
	}
	_, err := client.Write([]byte("hello"))
	must(t, err)
	await(t, "the challenges to pass the gate", func() bool {
		beat()
		_, _ = client.Write([]byte{1}) // a failure shows as a timeout
		return counters(t, f.gate)["challenges_sent"] >= 4
	})
	if !f.gate.CloneQueued(flow4) {
		t.Error("a handoff would not wait for them")
	}
	f.gateway.Run("tc", "qdisc", "del", "dev", "eth0", "root")
	await(t, "the queue to clear", func() bool { return !f.gate.CloneQueued(flow4) })
}

func TestNoAckOfATimeWaitLeavesAFullLinkAfterAHandoffsMessage(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serve(flow4.Service, func(c net.Conn) {
		_ = c.(*net.TCPConn).CloseWrite() // the client checks the outcome
		_, _ = io.Copy(io.Discard, c)
	})
	c := f.client.dial(flow4)
	_, err := io.ReadAll(c)
	must(t, err)
	must(t, c.CloseWrite())
	awaitCleanClose(t, c)

	last, overtaken, sent := f.gate.LastAck(flow4), f.fillLink(t), counters(t, f.gate)["sent"]
	await(t, "two repeats to be answered", func() bool {
		f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{ACK: true, FIN: true, Seq: last.Ack - 1, Ack: last.Seq}, nil))
		return counters(t, f.gate)["sent"] > sent+1
	})
	if overtaken(func(s *layers.TCP) bool { return s.ACK && !s.RST }) {
		t.Error("it left after the message that lets another gateway send")
	}
}
