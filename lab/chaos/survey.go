package chaos

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/survey"
)

func (r *run) pinDir(g lab.NodeStatus) string {
	return filepath.Join(r.lab.Dir, "nodes", g.Name, "run", "bpf")
}

func (r *run) survey(g lab.NodeStatus) (found survey.Gateway, err error) {
	err = g.Enter(func() error {
		found, err = survey.Take(r.pinDir(g))
		return err
	})
	if err != nil {
		return found, fmt.Errorf("list the sockets of %s: %w", g.Name, err)
	}
	return found, nil
}

// surveyOthers notes the other gateways' sockets. One that is off or booting has none to list.
func (r *run) surveyOthers(d *death) {
	for _, g := range r.lab.Role("gateway") {
		if g.Name == d.gateway {
			continue
		}
		if found, err := r.survey(g); err == nil {
			d.elsewhere = append(d.elsewhere, found.Sockets)
		}
	}
	if d.surveyed.IsZero() {
		d.surveyed = time.Now()
	}
}

// A sample is the duties of each running gateway, at one time.
type sample struct {
	time   time.Duration
	duties map[string]survey.Duties
	read   map[string]period // the gates are read in turn, after time
}

// reading returns when a gateway's gate was read.
func (s sample) reading(name string) period {
	if p, found := s.read[name]; found {
		return p
	}
	return period{s.time, s.time}
}

// startSampling reads the gates until stop. A lost client goes on trying after the last fault, and is judged by them.
func (r *run) startSampling(ctx context.Context) (stop func()) {
	var sampling sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	sampling.Go(func() { r.watchCores(ctx) })
	if r.Faults > 0 {
		sampling.Go(func() { r.sampleGates(ctx) })
	}
	return func() { cancel(); sampling.Wait() }
}

// sampleGates reports a gate that it cannot read, since that would pass for one with no bucket. Only a gateway that has lost its power since it was last read has none.
func (r *run) sampleGates(ctx context.Context) {
	read, reported := map[string]time.Time{}, false
	for ; ctx.Err() == nil; sleep(ctx, 500*time.Millisecond) {
		now := time.Now()
		s := sample{time: sinceEpoch(now), duties: map[string]survey.Duties{}, read: map[string]period{}}
		for _, g := range r.lab.Role(gateway) {
			began := time.Now()
			duties, err := survey.ReadDuties(r.pinDir(g))
			if err != nil { // its agent may have been changing it
				duties, err = survey.ReadDuties(r.pinDir(g))
			}
			s.read[g.Name] = period{sinceEpoch(began), sinceEpoch(time.Now())}
			if err == nil {
				s.duties[g.Name], read[g.Name] = duties, now
			} else if !reported && !r.wasOffSince(g.Name, read[g.Name]) {
				reported = true
				r.require(err, judge.Witnessed, "the gate of "+g.Name+" could not be read at "+clock(now))
			}
		}
		r.note(func() { r.samples = append(r.samples, s) })
	}
}

func (r *run) wasOffSince(name string, since time.Time) (was bool) {
	r.note(func() { was = r.off[name].After(since) })
	return was
}

// heldBy returns the sockets that one process holds.
func (r *run) heldBy(gateway string, pid int) (survey.Sockets, error) {
	out, err := r.fleet.Exec(gateway, "ss", "-Htnp", "state", "connected").Output()
	if err != nil {
		return nil, fmt.Errorf("list the sockets of %s: %w", gateway, err)
	}
	sockets := survey.Sockets{}
	for line := range strings.Lines(survey.WithoutUnplugged(string(out))) {
		if strings.Contains(line, fmt.Sprintf("pid=%d,", pid)) {
			const localColumn, peerColumn = 3, 4
			columns := strings.Fields(line)
			sockets[capture.Flow{Server: end(columns[localColumn]), Client: end(columns[peerColumn])}] = survey.Socket{Standing: survey.Serving}
		}
	}
	return sockets, nil
}

// end parses an address. One that is not a VIP's or a client's may come out as zero.
func end(column string) netip.AddrPort {
	a, _ := netip.ParseAddrPort(column)
	return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
}
