package scale

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge"
)

// Steering is the delay from a commit until the last front steers by it. Each
// write of new claims counts once, by the oldest commit in it.
type Steering struct {
	Writes     int                `json:"writes"`
	Incomplete int                `json:"incomplete"` // of those, the ones that some front did not log
	P50        judge.Milliseconds `json:"p50_ms"`
	P99        judge.Milliseconds `json:"p99_ms"`
	Max        judge.Milliseconds `json:"max_ms"`
	// FirstP99 is to the first front, so it is mostly the wait for the store.
	FirstP99 judge.Milliseconds `json:"first_front_p99_ms"`
}

type commit struct {
	Addr string `json:"addr"`
	At   int64  `json:"committed_at"`
}

// lags holds, for each commit, how late each front applied it.
type lags map[commit][]time.Duration

func readLags(lab lab.Status) (lags, error) {
	all := lags{}
	for _, front := range lab.Role("front") {
		log, err := os.ReadFile(filepath.Join(lab.Dir, "nodes", front.Name, "log", "front.log"))
		if err != nil {
			return nil, err
		}
		all.read(log)
	}
	return all, nil
}

func (l lags) in(w window) lags {
	l = maps.Clone(l)
	maps.DeleteFunc(l, func(c commit, _ []time.Duration) bool { return c.At < w.began.UnixNano() || c.At > w.ended.UnixNano() })
	return l
}

func (l lags) read(log []byte) {
	for line := range bytes.Lines(log) {
		var entry struct {
			commit
			Msg string        `json:"msg"`
			Lag time.Duration `json:"lag"`
		}
		if json.Unmarshal(line, &entry) == nil && entry.Msg == "applied new claims" {
			l[entry.commit] = append(l[entry.commit], entry.Lag)
		}
	}
}

func (l lags) sum(fronts int) Steering {
	s := Steering{Writes: len(l)}
	var first, last []time.Duration
	for _, each := range l {
		first, last = append(first, slices.Min(each)), append(last, slices.Max(each))
		if len(each) < fronts {
			s.Incomplete++
		}
	}
	spread := judge.SpreadOf(last)
	s.P50, s.P99, s.Max, s.FirstP99 = spread.P50, spread.P99, spread.Max, judge.SpreadOf(first).P99
	return s
}
