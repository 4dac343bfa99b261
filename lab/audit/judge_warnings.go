package main

import "slices"

// An eviction is a drain with --evict.
type eviction struct {
	span
	rate    int     // a second
	stuck   sockets // what could not move as it began
	counted int     // by the command
}

// evictedAt returns when e reset c, if c could not move.
func (r *record) evictedAt(c *conn, e eviction) instant {
	for _, s := range r.during(c) {
		if s.rst && s.gateway == e.gateway && e.holds(s.at) && e.stuck[c.local] != 0 {
			return s.at
		}
	}
	return forever
}

// judgeEvictions counts and times the resets on the wire. That of a connection which could move is left to judgeEndings.
func (v *verdict) judgeEvictions(r *record) {
	for _, e := range r.evicting {
		var resets []instant
		for _, c := range r.conns {
			if at := r.evictedAt(c, e); at != forever {
				resets = append(resets, at)
			}
		}
		slices.Sort(resets)
		v.expect("N4", len(resets) == e.counted, "drain %s counted %d evicted, and reset %d", e.gateway, e.counted, len(resets))
		var most int
		for i, at := range resets {
			end, _ := slices.BinarySearch(resets, at+sec)
			most = max(most, end-i)
		}
		// At exactly that rate, a second can have a reset at each of its ends.
		v.expect("N4", most <= e.rate+1, "drain %s --evict %d/s reset %d in one second: %v", e.gateway, e.rate, most, resets)
		v.remark("%d evicted, at most %d a second", len(resets), most)
	}
}

// judgeTogether lets no gateway of a drain take a connection from another of the same drain.
func (v *verdict) judgeTogether(r *record) {
	for _, drains := range r.together {
		inIt := func(s segment) bool {
			return !s.syn && slices.ContainsFunc(drains, func(d span) bool { return d.gateway == s.gateway && d.holds(s.at) })
		}
		for _, c := range r.conns {
			all := turns(r.during(c))
			for i := 1; i < len(all); i++ {
				v.expect("N5", !inIt(all[i-1].last) || !inIt(all[i].first), "it moved within one drain's hosts: %v", story{r, c})
			}
		}
	}
}
