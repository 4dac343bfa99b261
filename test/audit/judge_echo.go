package main

import (
	"bytes"
	"slices"
	"time"
)

// A delay is how late one delivery was.
type delay struct{ due, late time.Duration }

func (v *verdict) judgeEcho(r *record, c *conn) (delays []delay) {
	v.expect("P1", bytes.HasPrefix(c.sent.bytes, c.got.bytes), "wrong bytes: %v", story{r, c})
	// A worker that crashes may end its connections with a FIN.
	whole := c.err != nil || len(c.got.bytes) == len(c.sent.bytes) || slices.ContainsFunc(r.losses, func(l span) bool { return r.wasOn(c, l) })
	v.expect("P1", whole, "the stream ended early: %v", story{r, c})
	for _, m := range c.sent.marks {
		delays = append(delays, delay{m.at, c.got.when(m.end) - m.at})
	}
	return delays
}

// judgeStall reports stall against the 200 ms, but fails only at a second over
// the control, because the audit does not have its host to itself.
func (v *verdict) judgeStall(r *record, delays map[*conn][]delay) {
	if len(r.calm) == 0 {
		return
	}
	groups := map[string][]time.Duration{}
	for c, all := range delays {
		if !c.timed || c.err != nil {
			continue
		}
		for i, window := range append([]span{r.control}, r.calm...) {
			worst := time.Duration(-1)
			for _, d := range all {
				if window.holds(d.due) {
					worst = max(worst, d.late)
				}
			}
			group := "unmoved"
			if i == 0 {
				group = "control"
			} else if slices.ContainsFunc(turns(r.during(c)), func(t turn) bool { return !t.first.syn && window.holds(t.first.at) }) {
				group = "moved"
			}
			if worst >= 0 {
				groups[group] = append(groups[group], worst)
			}
		}
	}
	for _, name := range []string{"control", "moved", "unmoved"} {
		g := groups[name]
		v.remark("%s stall p50 %v p99 %v p99.9 %v max %v", name, quantile(g, .5), quantile(g, .99), quantile(g, .999), quantile(g, 1))
		v.expect("P5", quantile(g, .99) <= quantile(groups["control"], .99)+time.Second, "%s p99 stall is %v", name, quantile(g, .99))
	}
}

func quantile(all []time.Duration, q float64) time.Duration {
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return all[int(q*float64(len(all)-1))].Round(time.Millisecond)
}
