package main

import (
	"slices"
	"time"
)

const promisedStall = 200 * time.Millisecond

// judgeStall holds p99 to the 200 ms if the control met that. If the host was too
// busy even for the control, the round is not judged, which fails the audit too.
func (v *verdict) judgeStall(r *record, delays map[*conn][]delay) {
	if len(r.calm) == 0 {
		return
	}
	groups, over := map[string][]time.Duration{}, map[instant]int{}
	for c, all := range delays {
		if !c.timed || r.excepted[c.local] != 0 {
			continue
		}
		end := r.judgedUntil(c)
		for i, window := range append([]span{r.control}, r.calm...) {
			worst := time.Duration(-1)
			for _, d := range all {
				if window.holds(d.due) && d.due < end {
					d.late = min(d.late, end-d.due)
					if worst = max(worst, d.late); d.late >= promisedStall {
						over[d.due.Truncate(promisedStall)]++
					}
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
	limit := promisedStall
	if control := quantile(groups["control"], .99); control >= promisedStall {
		v.tooBusy, limit = true, control+time.Second
		v.remark("THE 200 MS WAS NOT JUDGED")
	}
	for _, name := range []string{"control", "moved", "unmoved"} {
		g := groups[name]
		if len(g) == 0 {
			v.expect("P5", name == "moved" && !r.movesInCalm(), "the %s stall could not be judged, since no connection is in that group", name)
			continue
		}
		v.remark("%s stall p50 %v p99 %v p99.9 %v max %v", name, quantile(g, .5), quantile(g, .99), quantile(g, .999), quantile(g, 1))
		v.expect("P5", quantile(g, .99) < limit, "%s p99 stall is %v; late deliveries, by when they were due: %v", name, quantile(g, .99), over)
	}
	v.remark("the audit itself woke up to %v late (%v in the control)", r.worstHiccup(r.calm...), r.worstHiccup(r.control))
}

// judgedUntil is when c's gateway was lost, if it was, or else when c ended.
func (r *record) judgedUntil(c *conn) instant {
	end := c.ended
	for _, l := range r.losses {
		if c.err != nil && r.wasOn(c, l) {
			end = min(end, l.from)
		}
	}
	return end
}

func (r *record) movesInCalm() bool {
	return slices.ContainsFunc(r.moves, func(m span) bool { return slices.ContainsFunc(r.calm, m.overlaps) })
}

func (r *record) worstHiccup(windows ...span) (worst time.Duration) {
	for _, h := range r.hiccups {
		if slices.ContainsFunc(windows, func(w span) bool { return w.holds(h.due) }) {
			worst = max(worst, h.late)
		}
	}
	return worst.Round(time.Millisecond)
}

func quantile(all []time.Duration, q float64) time.Duration {
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return all[int(q*float64(len(all)-1))].Round(time.Millisecond)
}
