package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tidewater/relay/server/lab/corelock"
)

// A test is a top-level test of a package.
type test struct {
	dir, program, name string

	cores    int
	expected time.Duration
}

func (t test) String() string { return filepath.Base(t.dir) + "/" + t.name }

// compile leaves the packages' test programs in a directory, and lists their tests.
func compile(ctx context.Context, programs string, packages []string) ([]test, error) {
	dirs, err := output(ctx, "", "go", append([]string{"list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}"}, packages...)...)
	if err != nil {
		return nil, err
	}
	if _, err := output(ctx, "", "go", append([]string{"test", "-c", "-o", programs + "/"}, packages...)...); err != nil {
		return nil, err
	}
	var tests []test
	for dir := range strings.Lines(dirs) {
		dir = strings.TrimSuffix(dir, "\n")
		program := filepath.Join(programs, filepath.Base(dir)+".test")
		names, err := output(ctx, dir, program, "-test.list", "^(Test|Fuzz|Example)")
		if err != nil {
			return nil, err
		}
		for name := range strings.FieldsSeq(names) {
			tests = append(tests, test{dir: dir, program: program, name: name})
		}
	}
	return tests, nil
}

func output(ctx context.Context, dir, program string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stderr = dir, os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w", program, args[0], err)
	}
	return string(out), nil
}

// runAll starts the tests in their order, each as soon as it has its cores.
func runAll(ctx context.Context, tests []test, r *report) error {
	var running sync.WaitGroup
	defer running.Wait()
	for _, t := range tests {
		hold, err := corelock.Take(ctx, t.cores)
		if err != nil {
			return err
		}
		running.Go(func() {
			defer hold.Release()
			began := time.Now()
			said, err := t.run(ctx, hold, r.logs)
			r.add(result{test: t, cores: hold.String(), took: time.Since(began), said: said, err: err})
		})
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

// subtestsAtOnce is for those that share a lab. Those that start their own also wait for cores.
const subtestsAtOnce = 16

func (t test) run(ctx context.Context, hold *corelock.Hold, logs string) (said string, err error) {
	// It only ends a test that has hung. With too few cores, a test's labs or guests take turns.
	patience := 20*time.Minute + 3*t.expected*time.Duration(t.cores)/time.Duration(len(hold.Cores))
	cmd, err := hold.Command(ctx, t.program, "-test.run=^"+t.name+"$", "-test.paniconexit0",
		fmt.Sprint("-test.timeout=", patience), fmt.Sprint("-test.parallel=", subtestsAtOnce))
	if err != nil {
		return "", err
	}
	// With a pipe, a program that the test left running would keep us waiting.
	log, err := os.CreateTemp("", "relay-suite-")
	if err != nil {
		return "", err
	}
	defer os.Remove(log.Name())
	defer log.Close()
	cmd.Dir, cmd.Stdout, cmd.Stderr = t.dir, log, log
	cmd.Env = append(cmd.Env, "PWD="+t.dir, "TEST_LOGS="+logs)
	// Linux shares a core out by session, and each of the lab's daemons has one. So the test's clients get one too.
	cmd.SysProcAttr.Setsid = true
	if err = cmd.Run(); err == nil {
		return "", nil
	}
	text, _ := os.ReadFile(log.Name()) // the test has failed either way
	return string(text), err
}
