package endings

import (
	"context"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A fault strikes while gateway is being drained into other.
type fault struct {
	name         string
	strike       func(w *world, gateway, other string)
	mayFailDrain bool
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
	{name: "Listener.Close", mayFailDrain: true, strike: func(w *world, gateway, _ string) {
		w.replaceWorkers(gateway, func(k *worker) { _ = k.Close() })
	}},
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

// wait sleeps for between half of d and all of it.
func (w *world) wait(d time.Duration) { time.Sleep(d/2 + time.Duration(w.random.Int64N(int64(d/2)))) }

func (w *world) suffer(f fault, gateway, other string) {
	w.t.Log(time.Now().Format(clock), f.name, "at", gateway)
	var draining sync.WaitGroup
	draining.Go(func() {
		r := w.Relay("drain", gateway)
		if w.t.Log(time.Now().Format(clock), "the drain exited", r.Code); r.Code == 0 {
			w.drained.Store(&gateway)
		} else if !f.mayFailDrain {
			w.violate("with %s, the drain failed: %s", f.name, r.Stderr)
		}
	})
	w.wait(150 * time.Millisecond)
	f.strike(w, gateway, other)
	draining.Wait()
	w.wait(400 * time.Millisecond) // for what it may have left behind to show
	w.drained.Store(nil)
	w.await("the gateway to serve again", func() bool { return w.Relay("undrain", gateway).Code == 0 })
}

func (w *world) isDrained(gateway string) bool {
	drained := w.drained.Load()
	return drained != nil && *drained == gateway
}

// replaceWorkers starts a gateway's next workers, and then stops the last.
func (w *world) replaceWorkers(gateway string, stop func(*worker)) {
	old := w.workers[gateway]
	w.startWorkers(gateway)
	var stopping sync.WaitGroup
	for _, k := range old {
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

// dropLinks breaks every link that this process has to a gateway's agent.
func (w *world) dropLinks(gateway string) {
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
