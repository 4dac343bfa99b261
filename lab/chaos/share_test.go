package chaos

import (
	"testing"

	"github.com/tidewater/relay/server/lab/judge/history"
	"github.com/tidewater/relay/server/lab/load/client"
)

func TestAStandInDoesNotMakeUpForAStall(t *testing.T) {
	got := func(life int, ending history.Ending, bytes ...int) history.Record {
		r := history.Record{Client: 7 + life*client.NextLife, Ending: ending}
		for _, n := range bytes {
			r.Rounds = append(r.Rounds, history.Round{Got: history.Volume{Bytes: n}})
		}
		return r
	}
	standIn := got(1, history.Open, 0, 0, 10, 10, 10, 10)
	for name, c := range map[string]struct {
		first history.Record
		want  int
	}{
		"it was lost":                      {got(0, history.Reset, 1), 41},
		"it only stalled":                  {got(0, history.Open, 1, 0, 0, 0, 0, 5), 6},
		"it stalled, and was later lost":   {got(0, history.Reset, 1, 0, 0, 0, 4), 25},
		"it never got anything, but lived": {got(0, history.Open), 0},
	} {
		if bytes := bytesOfEachClientOnce([]history.Record{standIn, c.first}); bytes != c.want {
			t.Errorf("%s: counted %d bytes, want %d", name, bytes, c.want)
		}
	}
}
