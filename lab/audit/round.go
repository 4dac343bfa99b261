package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// patience is how long clients have to finish once every fault is repaired.
const patience = 40 * time.Second

// longestBackoff is the most that Linux waits between two retries.
const longestBackoff = 2 * time.Minute

// A round is one plan, played in a lab of its own.
type round struct {
	plan
	verdict
	labName  string
	lab      labStatus
	rand     *rand.Rand
	load     *load
	backend  *backend // with --proxy
	mu       sync.Mutex
	record   record
	captures []*capture
	timeline []string
	cleanups []func() // for what the script has started itself
	switches sync.Map // see power
}

// play runs a plan, and prints the verdict. It calls unloaded when the clients have been told to leave.
func play(p plan, index uint64, unloaded func()) *verdict {
	r := &round{plan: p, labName: fmt.Sprintf("audit%d-%d", os.Getpid(), index), rand: rand.New(rand.NewPCG(*seed, index))}
	r.record.spared, r.record.doomed, r.record.darkened = map[span]sockets{}, map[span]sockets{}, map[span]instant{}
	dir, start := filepath.Join(*outDir, p.name), now()
	r.note("times are seconds since %s", began.Format(time.RFC3339Nano))
	r.check(os.RemoveAll(dir))
	if r.must("L1", "lab up --gateways 4 --fronts 3 --clients 2 --workers 2 "+p.flags).exit == 0 {
		r.lab = r.labStatus()
		gateways = r.named("gateway")
		r.observe(unloaded)
		r.judge(&r.record)
		r.keepLogs(dir)
	}
	for _, undo := range r.cleanups {
		undo()
	}
	r.down()
	r.check(os.MkdirAll(dir, 0o755))
	for name, lines := range map[string][]string{"timeline": r.timeline, "violations": {r.list(1000, 5000)}} {
		r.check(os.WriteFile(filepath.Join(dir, name), []byte(strings.Join(lines, "\n")+"\n"), 0o644))
	}
	word := "ok  "
	if len(r.violations) > 0 {
		word = "FAIL"
	} else if r.tooBusy {
		word = "BUSY"
	}
	fmt.Printf("%s %s (%s, %.0f s)\n     %s\n%s", word, p.name, p.flags, (now() - start).Seconds(), strings.Join(r.remarks, "; "), r.list(3, 500))
	return &r.verdict
}

// observe fills the record.
func (r *round) observe(unloaded func()) {
	for _, g := range gateways {
		r.capture(g)
	}
	r.must("L2", "lab wan client2 --rtt 60ms --jitter 10ms --loss 1% --mtu 1400")
	running, finish := context.WithCancel(context.Background())
	expired, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	r.load = &load{lab: r.lab, tls: r.trust(), running: running, expired: expired}
	if strings.Contains(r.flags, "--proxy") {
		r.startBackend()
		defer func() { r.check(r.backend.server.Shutdown(context.Background())) }()
		r.load.populate(r.backend.habits(), *clients/2, r.still, fork(r.rand)) // each message costs the audit a request
	} else if strings.Contains(r.flags, "--edge") {
		defer r.startEdgeBackend()()
		r.load.populate(edgeHabits(), *clients*2/3, r.still, fork(r.rand))
	} else if !r.empty {
		r.load.populate(habits, *clients, r.still, fork(r.rand))
	}
	r.load.clients.Go(func() { r.record.hiccups = hiccups(running) })
	time.Sleep(4 * time.Second)
	r.record.control.from = now()
	time.Sleep(2 * time.Second)
	r.record.control.to = now()

	r.script(r)

	time.Sleep(time.Second)
	r.awaitRetries()
	finish()
	r.note("%.3f the clients finish", now().Seconds())
	r.record.dueToEnd = now() + patience
	if len(r.record.absences)+len(r.record.losses) > 0 {
		time.AfterFunc(patience+longestBackoff, giveUp) // see backsOff
	} else {
		time.AfterFunc(patience, giveUp)
	}
	unloaded()
	r.load.clients.Wait()
	r.record.conns = r.load.conns
	r.record.logins = r.labStatus().Logins - r.lab.Logins
	r.record.segments = map[netip.AddrPort][]segment{}
	for _, c := range r.captures {
		r.check(c.stop())
		for client, segments := range c.segments {
			r.record.segments[client] = append(r.record.segments[client], segments...)
		}
	}
	for _, segments := range r.record.segments {
		slices.SortStableFunc(segments, func(a, b segment) int { return int(a.at - b.at) })
	}
}

// hiccups notes when the audit itself woke late. That excuses nothing, but helps to explain a stall.
func hiccups(ctx context.Context) (all []delay) {
	const tick = 10 * time.Millisecond
	for due := now() + tick; sleep(ctx, tick); due = now() + tick {
		all = append(all, delay{due, now() - due})
	}
	return all
}

func (r *round) trust() *tls.Config {
	pem, err := os.ReadFile(r.lab.CAFile)
	r.check(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(pem)
	return &tls.Config{RootCAs: roots, ServerName: r.lab.ServerName}
}

// capture begins as soon as the gateway has a link.
func (r *round) capture(gateway string) {
	n, vips := r.lab.node(gateway), [2]netip.Addr{r.lab.VIP4, r.lab.VIP6}
	c, err := startCapture(n, vips)
	for end := now() + time.Minute; err != nil && now() < end; time.Sleep(2 * time.Millisecond) {
		c, err = startCapture(n, vips)
	}
	if r.check(err); err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.captures = append(r.captures, c)
	}
}

func (r *round) keepLogs(dir string) {
	for _, n := range r.lab.Nodes {
		logs := filepath.Join(r.lab.Dir, "nodes", n.Name, "log")
		if len(r.violations) > 0 && n.Role != "client" && n.Role != "router" {
			r.check(os.CopyFS(filepath.Join(dir, n.Name), os.DirFS(logs)))
		}
	}
}

// down ends the lab, and looks for what is left of it.
func (r *round) down() {
	r.must("L4", "lab down")
	left, _ := filepath.Glob("/run/netns/" + r.labName + "-*")
	if _, err := os.Lstat(r.lab.Dir); err == nil {
		left = append(left, r.lab.Dir)
	}
	processes, _ := filepath.Glob("/proc/[0-9]*/environ")
	for _, p := range processes {
		if env, _ := os.ReadFile(p); strings.Contains(string(env), "RELAY_LAB="+r.labName+"\x00") {
			left = append(left, filepath.Dir(p))
		}
	}
	r.expect("L4", len(left) == 0, "lab down left %v", left)
	r.must("L4", "lab down")
}

func (r *round) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.timeline = append(r.timeline, fmt.Sprintf(format, args...))
}

// check fails the round if the audit itself could not do its job.
func (r *round) check(err error) { r.expect("audit", err == nil, "%v", err) }
