package datapath

import (
	"testing"
	"time"
)

func TestAProcessorsBacklogIsRead(t *testing.T) {
	// Processor 1 is offline.
	const text = `000207bf 00000000 00000037 00000000 00000000 00000000 00000000 00000000 00000000 00000000 00000000 00000003 00000000
00016e07 0000020a 0000001d 00000000 00000000 00000000 00000000 00000000 00000000 00000000 00000000 000003e8 00000002
`
	for cpu, want := range [][2]uint32{{0x207bf, 3}, {}, {0x16e07, 1000}} {
		if done, left := parseBacklog(text, uint32(cpu)); [2]uint32{done, left} != want {
			t.Errorf("processor %d has done %d, and has %d left; want %v", cpu, done, left, want)
		}
	}
}

func TestAReplayDoesNotWaitAgainAndAgainForABacklogThatStaysLong(t *testing.T) {
	t.Parallel()
	var w backlogWaiter
	looks := 0
	long := func() (done, left uint32) { looks++; return 0, 900 }
	w.watch(long)
	w.since = time.Now().Add(time.Hour) // however slowly the test runs, it is the same period
	looks = 0
	if w.watch(long); looks != 1 {
		t.Errorf("it waited again, for %d looks", looks)
	}
}
