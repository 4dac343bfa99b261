package main

import (
	"testing"
	"time"
)

func TestTheHeapKeepsItsRoomWhileTheLedgerEmpties(t *testing.T) {
	var room heapRoom
	begun := time.Now()
	for _, step := range []struct {
		after time.Duration
		live  uint64
		want  int
	}{
		{0, 0, 50},
		{0, 600, 50},
		{time.Second, 590, 50},
		{2 * time.Second, 300, 200},
		{3 * time.Second, 100, 800},
		{4 * time.Second, 700, 50},
		{5 * time.Second, 350, 200},
		{5*time.Second + roomKept, 350, 50},
	} {
		if got := room.note(begun.Add(step.after), step.live); got != step.want {
			t.Errorf("with %d live after %v it may grow by %d%%, want %d", step.live, step.after, got, step.want)
		}
	}
}
