package testkit

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// Alone reports whether this process may be stopped. If not, it runs t in one that may.
func Alone(t *testing.T) bool {
	if os.Getenv("RELAY_TEST_ALONE") != "" {
		return true
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
	child.Env, child.SysProcAttr = append(os.Environ(), "RELAY_TEST_ALONE=yes"), &syscall.SysProcAttr{Setsid: true}
	if out, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return false
}

// Pause stops this whole process, which must be Alone.
func Pause(t *testing.T, d time.Duration) {
	if err := exec.Command("sh", "-c", fmt.Sprintf("kill -STOP $PPID; sleep %d; kill -CONT $PPID", d/time.Second)).Run(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(500 * time.Millisecond) // for timers that have counted it to fire
}
