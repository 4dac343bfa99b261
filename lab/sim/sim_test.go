package sim

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	schedules = flag.Uint64("schedules", 5000, "how many schedules to run")
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first schedule")
	replay    = flag.Uint64("seed", 0, "replay this one schedule, with its trace")
	hunt      = flag.Bool("hunt", false, "stop at the first broken promise, and check nothing else")
)

// floors are the least of each happening in a thousand schedules, at about half of what is usual.
var floors = Activity{
	Commits: 2400, FollowUps: 1600, SharedFollowUps: 35, SharedAnswers: 900, Aborts: 500, Refusals: 2500, Transfers: 150, MovedConnections: 1800, Stragglers: 1000,
	CleanConnections: 3600, CookieHandshakes: 1500, ExcusedResets: 800, HeldPackets: 5000, ForwardedPackets: 25000,
	LostMessages: 1100, StoreFailures: 7000, Faults: 4000, AgentKills: 950, Recoveries: 250, SuspendedSockets: 100,
	WorkerCrashes: 300, Retirements: 300, PowerLosses: 220, FalseDeaths: 14, DeathsBeforeCommit: 40, Inheritances: 300, Drains: 380,
	OldSnapshots: 20, Confirmations: 2, MovedEnded: 10, Wipes: 290, Relistings: 150, MovedHandshakes: 160, FinishedHandshakes: 8,
	Unhearings: 250, Returns: 170, Bypasses: 3, Copies: 3800, Forgeries: 1600, OperatorsWords: 8, NewClients: 45, StallChecks: 800, StillRuns: 7,
	OvertakenPlans: 80, AbandonedPlans: 60, UntakenShares: 20,
}

// maxFailures is how many failing schedules are enough to stop at.
const maxFailures = 25

func TestSchedules(t *testing.T) {
	if *replay != 0 {
		if _, v := Run(Options{Seed: *replay, Trace: os.Stdout}); v != nil {
			t.Fatal(v)
		}
		return
	}
	total := runMany(t, *firstSeed, *schedules)
	if t.Failed() || *hunt {
		return
	}
	t.Logf("%12d schedules", *schedules)
	for _, what := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%12d %s", total[what], what)
	}
	for what, floor := range floors {
		if want := floor * int(*schedules) / 1000; total[what] < want {
			t.Errorf("only %d %s, and %d are needed to prove anything", total[what], what, want)
		}
	}
}

// TestQuietSocketsMoveInPlace has this weather too, but there a quiet socket is seldom lent.
func TestBrittleLinks(t *testing.T) {
	runManyWith(t, Options{theme: brittleLinks}, *firstSeed+*schedules, *schedules/5)
}

// The usual weather seldom has a running gateway declared dead. So for every four of its schedules, one more is made for that.
func TestFalseDeaths(t *testing.T) {
	const floor = 190 // for each thousand of TestSchedules
	total := runMany(t, wrongfulSeeds+*firstSeed, *schedules/4)
	t.Logf("%12d %s, in %d more schedules", total[FalseDeaths], FalseDeaths, *schedules/4)
	if want := floor * int(*schedules) / 1000; !t.Failed() && total[FalseDeaths] < want {
		t.Errorf("only %d %s, and %d are needed to prove anything", total[FalseDeaths], FalseDeaths, want)
	}
}

// Nor does it often keep a target away for as long as a drain takes to go round it.
func TestDesertedDrains(t *testing.T) {
	const floor = 10 // for each thousand of TestSchedules
	total := runMany(t, desertedSeeds+*firstSeed, *schedules/10)
	t.Logf("%12d %s, in %d more schedules", total[CommitsLeft], CommitsLeft, *schedules/10)
	if want := floor * int(*schedules) / 1000; !t.Failed() && total[CommitsLeft] < want {
		t.Errorf("only %d %s, and %d are needed to prove anything", total[CommitsLeft], CommitsLeft, want)
	}
}

// Nor does it often keep a gateway from a wiped store for so long that the others go on without it.
func TestSkippedGateways(t *testing.T) {
	const floor = 50 // for each thousand of TestSchedules
	total := runMany(t, skippedSeeds+*firstSeed, *schedules/10)
	t.Logf("%12d %s, in %d more schedules", total[Skips], Skips, *schedules/10)
	if want := floor * int(*schedules) / 1000; !t.Failed() && total[Skips] < want {
		t.Errorf("only %d %s, and %d are needed to prove anything", total[Skips], Skips, want)
	}
}

// Nor has it enough gateways for two to be many, and yet fewer than half.
func TestLostZones(t *testing.T) { expectDeaths(t, zoneSeeds) }

// Nor does a gateway share a host with a front.
func TestLostHosts(t *testing.T) { expectDeaths(t, hostSeeds) }

func expectDeaths(t *testing.T, seeds uint64) {
	const floor = 15 // for each thousand of TestSchedules
	total := runMany(t, seeds+*firstSeed, *schedules/20)
	t.Logf("%12d %s, in %d more schedules", total[FalseDeaths], FalseDeaths, *schedules/20)
	if want := floor * int(*schedules) / 1000; !t.Failed() && total[FalseDeaths] < want {
		t.Errorf("only %d %s, and %d are needed to prove anything", total[FalseDeaths], FalseDeaths, want)
	}
}

// Nor do its applications often outlast both their connections and a follow-up.
func TestEndedConnectionsMove(t *testing.T) {
	const floor = 15 // for each thousand of TestSchedules
	total := runManyWith(t, Options{theme: func(w *weather) {
		if w.sloth == 1 && w.row == nil {
			w.outlastConnections()
		}
	}}, *firstSeed, *schedules/4)
	t.Logf("%12d %s, in %d more schedules", total[MovedEnded], MovedEnded, *schedules/4)
	if want := floor * int(*schedules) / 1000; !t.Failed() && total[MovedEnded] < want {
		t.Errorf("only %d %s, and %d are needed to prove anything", total[MovedEnded], MovedEnded, want)
	}
}

// runMany reports each failure at once, for a million schedules take many minutes.
func runMany(t *testing.T, first, count uint64) Activity {
	return runManyWith(t, Options{}, first, count)
}

func runManyWith(t *testing.T, o Options, first, count uint64) Activity {
	// Almost nothing stays live, so by default the collector would never rest.
	defer debug.SetGCPercent(debug.SetGCPercent(4000))
	var (
		mu       sync.Mutex
		total    = Activity{}
		failures int
		taken    atomic.Uint64
		running  sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		running.Go(func() {
			for n := taken.Add(1); n <= count; n = taken.Add(1) {
				activity, violation := Run(Options{Seed: first + n - 1, plant: o.plant, theme: o.theme})
				mu.Lock()
				for what, times := range activity {
					total[what] += times
				}
				if violation != nil {
					t.Errorf("-seed %d: %v", first+n-1, violation)
					failures++
				}
				if failures >= maxFailures || violation != nil && *hunt {
					taken.Store(count)
				}
				mu.Unlock()
			}
		})
	}
	running.Wait()
	return total
}

func TestASeedReplaysItsSchedule(t *testing.T) {
	for seed := range uint64(50) {
		var first, second bytes.Buffer
		traced, _ := Run(Options{Seed: seed, Trace: &first})
		Run(Options{Seed: seed, Trace: &second})
		untraced, _ := Run(Options{Seed: seed})
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) || !maps.Equal(traced, untraced) {
			t.Fatalf("seed %d ran differently each time", seed)
		}
	}
}
