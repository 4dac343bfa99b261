package agent

import (
	"sync"
	"testing"
)

func TestOneUsersSocketHoldsUpNoOthers(*testing.T) {
	users := []uint32{1, 1, 2, 2, 3}
	var others sync.WaitGroup
	others.Add(3)
	inRuns(len(users), func(i int) uint32 { return users[i] }, func(from, to int) {
		for _, user := range users[from:to] {
			if user == 1 {
				others.Wait()
			} else {
				others.Done()
			}
		}
	})
}
