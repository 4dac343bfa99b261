package chaos

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater/relay/server/lab/judge/history"
	"github.com/tidewater/relay/server/lab/load/client"
)

// bytesOfEachClientOnce adds up what arrived. A stand-in counts only from the last delivery to the
// connection that it relieved, and never if that one lived. So it cannot make up for a stall.
func bytesOfEachClientOnce(records []history.Record) (bytes int) {
	countsFrom := map[int]int{} // a round, for each client
	for _, c := range slices.SortedFunc(slices.Values(records), func(a, b history.Record) int { return cmp.Compare(a.Client, b.Client) }) {
		first, from := c.Client%client.NextLife, 0
		if c.Role == history.Subscriber {
			from = countsFrom[first]
		}
		last := from
		for n := from; n < len(c.Rounds); n++ {
			if got := c.Rounds[n].Got.Bytes; got > 0 {
				bytes, last = bytes+got, n
			}
		}
		if c.Ending == history.Open {
			last = math.MaxInt
		}
		if c.Role == history.Subscriber {
			countsFrom[first] = last
		}
	}
	return bytes
}
