// Mutate proves that the checks of the core can fail. It removes each safety
// condition in turn, and fails unless a check of behaviour notices.
//
// The conditions are listed in conditions/PACKAGE.txt; list.go has the format.
// The sources are never changed: one build has every mutation behind a switch
// (overlay.go), and each run turns one on (judge.go).
//
//	make mutate
//	make check-mutations                     # does the list still match the source?
//	make mutate MUTATE='-only Flushed.apply'
//	make mutate MUTATE='-survey failover'    # what might the list be missing?
package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"
)

func main() {
	only := flag.String("only", "", "try only the mutations that match this regular expression")
	survey := flag.String("survey", "", "try every condition and statement of this package that is not listed")
	check := flag.Bool("check", false, "check only that each mutation still matches the source, and that its test exists")
	var j judge
	flag.IntVar(&j.schedules, "schedules", 200_000, "how many schedules a mutation may take to be caught")
	flag.IntVar(&j.patience, "redundant", 2000, "how many schedules must pass without a redundant condition")
	flag.Parse()
	if err := run(*only, *survey, *check, j); err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

func run(only, survey string, check bool, j judge) error {
	filter, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	mutations, err := readLists()
	if err == nil && survey != "" {
		mutations, err = unlisted(survey, mutations)
	}
	if err != nil {
		return err
	}
	mutations = slices.DeleteFunc(mutations, func(m *mutation) bool { return !filter.MatchString(m.String()) })
	if len(mutations) == 0 {
		return fmt.Errorf("no mutation matches %q", only)
	}

	if j.dir, err = os.MkdirTemp("", "mutate"); err != nil {
		return err
	}
	defer os.RemoveAll(j.dir)
	if err := build(j.dir, mutations); err != nil {
		return err
	}
	if check {
		return j.findTests(mutations)
	}
	if failed := judgeAll(j, mutations); failed > 0 && survey == "" {
		return fmt.Errorf("%d of %d mutations failed", failed, len(mutations))
	}
	return nil
}

// judgeAll prints a line for each mutation, and returns how many failed.
func judgeAll(j judge, mutations []*mutation) (failed int) {
	var (
		mu      sync.Mutex
		running sync.WaitGroup
		cores   = make(chan struct{}, runtime.GOMAXPROCS(0))
	)
	for _, m := range mutations {
		cores <- struct{}{}
		running.Go(func() {
			finding, ok := j.try(m)
			<-cores
			mu.Lock()
			defer mu.Unlock()
			status := "ok  "
			if !ok {
				status = "FAIL"
				failed++
			}
			fmt.Printf("%s %v\n       %s\n", status, m, finding)
		})
	}
	running.Wait()
	fmt.Printf("%d mutations, %d failed\n", len(mutations), failed)
	return failed
}
