package endings

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A fault strikes while gateway is being drained into other.
type fault struct {
	name         string
	strike       func(w *world, gateway, other string)
	mayFailDrain bool
	ownLoops     bool // the gateway's workers have accept loops of their own, which end at Close
}

var faults = []fault{
	{name: "a drain", strike: func(*world, string, string) {}},
	{name: "refused moves", mayFailDrain: true, strike: func(w *world, _, _ string) {
		w.refusing.Store(true)
		w.wait(500 * time.Millisecond)
		w.refusing.Store(false)
	}},
	{name: "a cancelled drain", mayFailDrain: true, strike: func(w *world, gateway, _ string) { w.Relay("cancel", gateway) }},
	{name: "Retire", mayFailDrain: true, strike: func(w *world, gateway, _ string) { w.replaceWorkers(gateway, w.retire) }},
	{name: "Listener.Close", mayFailDrain: true, ownLoops: true, strike: (*world).closeWorkers},
	{name: "restarted proxies", mayFailDrain: true, strike: func(w *world, gateway, _ string) { w.check(w.RestartProxies(w.t.Context(), gateway)) }},
	{name: "a restarted backend", strike: func(w *world, _, _ string) {
		w.stopBackend()
		w.wait(time.Second)
		w.stopBackend = w.startBackend()
	}},
	{name: "dropped links", mayFailDrain: true, strike: func(w *world, gateway, other string) {
		for range 4 {
			w.dropLinks([]string{gateway, other}[w.random.IntN(2)])
			w.wait(100 * time.Millisecond)
		}
	}},
	{name: "a killed source", mayFailDrain: true, strike: func(w *world, gateway, _ string) { w.killAgent(gateway) }},
	{name: "a killed target", mayFailDrain: true, strike: func(w *world, _, other string) { w.killAgent(other) }},
}

// laterFaults have a list of their own, so that a seed still gives the others the order that it always did.
var laterFaults = []fault{
	{name: "Listener.Close under Serve", mayFailDrain: true, strike: (*world).closeWorkers},
	{name: "Listener.Close, and then Retire", mayFailDrain: true, ownLoops: true, strike: func(w *world, gateway, _ string) {
		w.refusing.Store(true)
		defer w.refusing.Store(false)
		defer time.AfterFunc(500*time.Millisecond, func() { w.refusing.Store(false) }).Stop()
		w.replaceWorkers(gateway, func(k *worker) {
			_ = k.Close()
			w.retire(k)
		})
	}},
	{name: "Listener.Close, with no next worker yet", mayFailDrain: true, ownLoops: true, strike: func(w *world, gateway, _ string) {
		w.refusing.Store(true)
		stopAll(w.workers[gateway], func(k *worker) { _ = k.Close() })
		w.wait(time.Second)
		w.refusing.Store(false)
		w.startWorkers(gateway, false)
	}},
}

// A spell is the time for which a fault and the drain that it struck lasted.
type spell struct {
	fault        string
	began, ended time.Time
}

// uncrossed returns the kinds of story of which none was under way during the named fault.
func (w *world) uncrossed(fault string) (kinds []string) {
	crossed := map[string]bool{}
	w.mu.Lock()
	stories := w.stories
	w.mu.Unlock()
	for _, s := range stories {
		s.note(func() {
			crossed[s.kind()] = crossed[s.kind()] || !s.client.refused && slices.ContainsFunc(w.spells, func(p spell) bool {
				return p.fault == fault && s.planned.Before(p.ended) && (s.client.ended.IsZero() || s.client.ended.After(p.began))
			})
		})
	}
	for kind, yes := range crossed {
		if !yes {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// wait sleeps for between half of d and all of it.
func (w *world) wait(d time.Duration) { time.Sleep(d/2 + time.Duration(w.random.Int64N(int64(d/2)))) }

func (w *world) suffer(f fault, gateway, other string) {
	if f.ownLoops {
		old := w.workers[gateway]
		w.startWorkers(gateway, true)
		stopAll(old, w.retire)
	}
	w.t.Log(time.Now().Format(clock), f.name, "at", gateway)
	began := time.Now()
	var draining sync.WaitGroup
	var over atomic.Bool
	draining.Go(func() {
		r := w.Relay("drain", gateway)
		over.Store(true)
		if w.t.Log(time.Now().Format(clock), "the drain exited", r.Code); r.Code == 0 {
			w.drained.Store(&gateway)
		} else if !f.mayFailDrain {
			w.violate("with %s, the drain failed: %s", f.name, r.Stderr)
		}
	})
	w.wait(150 * time.Millisecond)
	inTime := !over.Load()
	f.strike(w, gateway, other)
	draining.Wait()
	if inTime {
		w.spells = append(w.spells, spell{f.name, began, time.Now()})
	}
	w.wait(400 * time.Millisecond) // for what it may have left behind to show
	w.drained.Store(nil)
	w.await("the gateway to serve again", func() bool { return w.Relay("undrain", gateway).Code == 0 })
}

func (w *world) isDrained(gateway string) bool {
	drained := w.drained.Load()
	return drained != nil && *drained == gateway
}

func (w *world) closeWorkers(gateway, _ string) {
	w.replaceWorkers(gateway, func(k *worker) { _ = k.Close() })
}

// replaceWorkers starts a gateway's next workers, and then stops the last.
func (w *world) replaceWorkers(gateway string, stop func(*worker)) {
	old := w.workers[gateway]
	w.startWorkers(gateway, false)
	stopAll(old, stop)
}

func stopAll(workers []*worker, stop func(*worker)) {
	var stopping sync.WaitGroup
	for _, k := range workers {
		stopping.Go(func() { stop(k) })
	}
	stopping.Wait()
}

func (w *world) retire(k *worker) {
	ctx, cancel := context.WithTimeout(w.t.Context(), patience)
	defer cancel()
	if err := k.Retire(ctx); err != nil {
		w.violate("%s: %v", k.place, err)
		return
	}
	k.retired.Store(true)
}

func (w *world) killAgent(gateway string) {
	w.check(w.Fault(w.t.Context(), "kill-agent", gateway, ""))
	w.wait(300 * time.Millisecond)
	w.check(w.Fault(w.t.Context(), "restart-agent", gateway, ""))
}

// dropLinks breaks every link to a gateway's agent that this process has, or that gateway's proxies.
func (w *world) dropLinks(gateway string) {
	w.dropOwnLinks(gateway)
	for _, n := range w.MustStatus().Nodes {
		for _, pid := range n.PIDs {
			if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)); n.Name == gateway && string(name) == "relay-proxy\n" {
				w.dropLinksOf(pid, gateway)
			}
		}
	}
}

func (w *world) dropLinksOf(pid int, gateway string) {
	process, err := unix.PidfdOpen(pid, 0)
	w.check(err)
	defer unix.Close(process)
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	w.check(err)
	for _, entry := range entries {
		number, _ := strconv.Atoi(entry.Name())
		if fd, err := unix.PidfdGetfd(process, number, 0); err == nil {
			if w.isLink(fd, gateway) && unix.Shutdown(fd, unix.SHUT_RDWR) == nil {
				w.droppedProxyLinks++
			}
			unix.Close(fd)
		}
	}
}

func (w *world) dropOwnLinks(gateway string) {
	entries, err := os.ReadDir("/proc/self/fd")
	w.check(err)
	for _, entry := range entries {
		number, _ := strconv.Atoi(entry.Name())
		if !w.isLink(number, gateway) {
			continue
		}
		if fd, err := unix.FcntlInt(uintptr(number), unix.F_DUPFD_CLOEXEC, 0); err == nil { // the number may have been used again
			if w.isLink(fd, gateway) && unix.Shutdown(fd, unix.SHUT_RDWR) == nil {
				w.droppedLinks++
			}
			unix.Close(fd)
		}
	}
}

func (w *world) isLink(fd int, gateway string) bool {
	peer, _ := unix.Getpeername(fd)
	address, ok := peer.(*unix.SockaddrUnix)
	return ok && strings.Contains(address.Name, "/"+gateway+"/")
}
