// Package apart runs each of a package's tests in a process of its own, many at once.
// That suits tests which mostly wait, and cannot be parallel because they change globals.
package apart

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

// Main is a TestMain. If a flag chooses tests or measures the process, they run in this one as usual.
func Main(m *testing.M) {
	flag.Parse()
	if testing.CoverMode() != "" || slices.ContainsFunc([]string{"run", "list", "bench", "fuzz", "cpuprofile", "memprofile"}, isSet) {
		os.Exit(m.Run())
	}
	if err := runEach(); err != nil {
		fmt.Printf("%v\nFAIL\n", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func isSet(name string) bool { return flag.Lookup("test."+name).Value.String() != "" }

func runEach() error {
	names, err := run("-test.list", "^(Test|Fuzz|Example)")
	if err != nil {
		return fmt.Errorf("list the tests: %w\n%s", err, names)
	}
	var (
		running  errgroup.Group
		printing sync.Mutex
	)
	running.SetLimit(flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int))
	for name := range strings.FieldsSeq(names) {
		running.Go(func() error {
			said, err := run("-test.run", "^"+name+"$")
			printing.Lock()
			defer printing.Unlock()
			printWithoutVerdict(said)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return running.Wait()
}

// run starts this program again with its own flags, and then more.
func run(more ...string) (string, error) {
	// They cannot share one log of the files that they opened. With none, go test caches no result.
	args := slices.Concat(os.Args[1:], []string{"-test.testlogfile="}, more)
	said, err := exec.Command(os.Args[0], args...).CombinedOutput()
	return string(said), err
}

// printWithoutVerdict leaves out the line that go test would take for the whole package's.
func printWithoutVerdict(said string) {
	const jsonMarker = "\x16"
	for line := range strings.Lines(said) {
		if word := strings.TrimPrefix(line, jsonMarker); word != "PASS\n" && word != "FAIL\n" {
			fmt.Print(line)
		}
	}
}
