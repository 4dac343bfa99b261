package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

type result struct {
	test
	cores string
	took  time.Duration
	said  string
	err   error
}

// A report prints each result as it comes, and keeps the failures and the times in files.
type report struct {
	logs     string
	failures *os.File
	planned  int

	mu     sync.Mutex
	out    io.Writer
	times  []string
	failed []string
}

func newReport(out io.Writer, logs string, planned int) (r *report, err error) {
	if logs == "" {
		if logs, err = os.MkdirTemp("/var/tmp", "relay-suite-"); err != nil {
			return nil, err
		}
	}
	// The tests run in their packages' directories.
	if logs, err = filepath.Abs(logs); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(logs, 0o755); err != nil {
		return nil, err
	}
	r = &report{logs: logs, planned: planned, out: out}
	if r.failures, err = os.Create(filepath.Join(logs, "failures.log")); err != nil {
		return nil, err
	}
	fmt.Fprintf(out, "%d tests. Failures go to %s\n", planned, r.failures.Name())
	return r, nil
}

func (r *report) add(res result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	seconds := max(1, int(res.took.Seconds()))
	r.times = append(r.times, fmt.Sprintf("%5d %v\n", seconds, res.test))
	line := fmt.Sprintf("%3d/%d %4d s  %v, on cores %s", len(r.times), r.planned, seconds, res.test, res.cores)
	if res.err == nil {
		fmt.Fprintf(r.out, "ok   %s\n", line)
		return
	}
	r.failed = append(r.failed, res.String())
	if !strings.Contains(res.said, "--- FAIL: ") { // it hung or was killed, and the summary of a run looks for this line
		res.said = fmt.Sprintf("--- FAIL: %s (%v)\n%s\n", res.name, res.err, res.said)
	}
	fmt.Fprintf(io.MultiWriter(r.out, r.failures), "FAIL %s\n%s", line, res.said)
}

// finish fails unless every test ran and passed.
func (r *report) finish() error {
	slices.Sort(r.times)
	slices.Reverse(r.times)
	err := errors.Join(r.failures.Close(), os.WriteFile(filepath.Join(r.logs, "times.txt"), []byte(strings.Join(r.times, "")), 0o644))
	if passed := len(r.times) - len(r.failed); passed < r.planned {
		return errors.Join(err, fmt.Errorf("%d of %d tests passed. See %s for these:\n%s", passed, r.planned, r.failures.Name(), strings.Join(r.failed, "\n")))
	}
	fmt.Fprintf(r.out, "all %d tests passed\n", r.planned)
	return err
}
