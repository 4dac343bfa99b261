// Command audit checks Relay's promises from the outside. It knows Relay only
// by its documents, and touches it only through bin/relay and sockets. At a death it also reads the gates' maps.
package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"time"
)

var (
	relayPath = flag.String("relay", "bin/relay", "the program under audit")
	outDir    = flag.String("out", "bin/audit-evidence", "where each round leaves its timeline and evidence")
	seed      = flag.Uint64("seed", 1, "seeds the load and the faults")
	clients   = flag.Int("connections", 1500, "clients in each round")
	parallel  = flag.Int("parallel", 4, "rounds that are under load at once, each in its own lab")
	hold      = flag.Duration("hold", 70*time.Second, "how long the rounds that stop or filter everything keep it so; the promise is for 5m and more")
	only      = flag.String("run", "", "run only the rounds that match this regular expression")
	hookPath  = flag.String("hook", "", "be a roll's hook, for the audit that listens at this socket")
	roundName = flag.String("round", "", "be this round's process, for the audit that started it")
	beganAt   = flag.Int64("began", 0, "with -round, when that audit began, in Unix nanoseconds")
)

func main() {
	flag.Parse()
	if *hookPath != "" {
		os.Exit(beHook(*hookPath))
	}
	if *roundName != "" {
		os.Exit(beRound(*roundName))
	}
	wanted, err := regexp.Compile(*only)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	var ran, failed, unjudged atomic.Int32
	var rounds sync.WaitGroup
	lanes := make(chan struct{}, max(1, *parallel))
	for _, i := range longestFirst() {
		p := plans[i]
		if !wanted.MatchString(p.name) {
			continue
		}
		lanes <- struct{}{}
		unloaded := sync.OnceFunc(func() { <-lanes })
		if p.empty {
			unloaded()
		}
		rounds.Go(func() {
			defer unloaded()
			ran.Add(1)
			switch exit, err := playApart(p, unloaded); {
			case err != nil:
				fmt.Printf("FAIL %s: %v\n", p.name, err)
				failed.Add(1)
			case exit == broke:
				failed.Add(1)
			case exit == notTimed:
				unjudged.Add(1)
			}
		})
	}
	rounds.Wait()
	fmt.Printf("seed %d: %d of %d rounds failed; timelines and evidence are in %s\n", *seed, failed.Load(), ran.Load(), *outDir)
	if unjudged.Load() > 0 {
		fmt.Printf("THE 200 MS WAS NOT JUDGED in %d rounds, whose controls missed it too. Use a quieter host, or -parallel 1.\n", unjudged.Load())
	}
	if failed.Load() > 0 || unjudged.Load() > 0 || ran.Load() == 0 {
		os.Exit(1)
	}
}

func longestFirst() (order []int) {
	for _, long := range []bool{true, false} {
		for i, p := range plans {
			if p.long == long {
				order = append(order, i)
			}
		}
	}
	return order
}
