package hook

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == GuardCommand {
		os.Exit(Guard(os.Args[2]))
	}
	os.Exit(m.Run())
}

func run(t *testing.T, command string, permit time.Duration) (said []string, err error) {
	err = Hook{Command: command, Say: func(line string) { said = append(said, line) }, Permit: func() Time { return Now() + permit }}.Run(t.Context())
	return said, err
}

func TestAHookLastsAsLongAsItsBackgroundJobs(t *testing.T) {
	if said, err := run(t, "(sleep 1.5; printf late) & echo early", time.Hour); err != nil || !slices.Equal(said, []string{"early", "late"}) {
		t.Errorf("it said %q: %v", said, err)
	}
}

func TestAHookDoesNotStartWithoutAPermit(t *testing.T) {
	if said, err := run(t, "echo started", -time.Second); err == nil || slices.Contains(said, "started") {
		t.Errorf("it said %q: %v", said, err)
	}
}

func TestAHookDoesNotOutliveItsGuard(t *testing.T) {
	said, err := run(t, "sleep 600 & echo $!; kill -9 $PPID; wait", time.Hour)
	if err == nil || len(said) == 0 {
		t.Fatalf("it said %q: %v", said, err)
	}
	for begun := time.Now(); ; time.Sleep(poll) {
		if stat, err := os.ReadFile("/proc/" + said[0] + "/stat"); err != nil || strings.Contains(string(stat), ") Z ") {
			return
		} else if time.Since(begun) > time.Minute {
			pid, _ := strconv.Atoi(said[0])
			t.Fatal("its job is still running; killing it:", syscall.Kill(pid, syscall.SIGKILL))
		}
	}
}

// timeout(1), like a shell with job control, gives its command a process group of its own.
func TestAHookLastsAsLongAsJobsInOtherProcessGroups(t *testing.T) {
	t.Parallel()
	done := filepath.Join(t.TempDir(), "done")
	_, err := run(t, "timeout 60 sh -c 'sleep 1.5; touch "+done+"' >/dev/null 2>&1 & sleep 0.3", time.Hour)
	if _, missing := os.Stat(done); err != nil || missing != nil {
		t.Errorf("the hook returned %v, and then: %v", err, missing)
	}
}

func TestAHookLastsAsLongAsJobsInOtherSessions(t *testing.T) {
	t.Parallel()
	done := filepath.Join(t.TempDir(), "done")
	_, err := run(t, "setsid sh -c 'sleep 1.5; touch "+done+"' >/dev/null 2>&1 & sleep 0.3", time.Hour)
	if _, missing := os.Stat(done); err != nil || missing != nil {
		t.Errorf("the hook returned %v, and then: %v", err, missing)
	}
}

func TestAHookDoesNotWaitForWhatSSHLeavesBehind(t *testing.T) {
	for name, title := range map[string]string{"ssh": "ssh: /run/control [mux]", "ssh-agent": "ssh-agent"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			program := filepath.Join(t.TempDir(), name)
			said, err := run(t, "ln -s $(command -v sleep) "+program+`; setsid bash -c 'exec -a "`+title+`" `+program+" 600' >/dev/null 2>&1 & echo $!", time.Hour)
			if err != nil || len(said) == 0 {
				t.Fatalf("it said %q: %v", said, err)
			}
			if pid, _ := strconv.Atoi(said[0]); pid == 0 || syscall.Kill(pid, syscall.SIGKILL) != nil {
				t.Error("the daemon had been ended")
			}
		})
	}
}

// Through a jump host, ssh's master keeps a proxy in the hook's own group. An agent may keep helpers.
func TestAHookDoesNotWaitForTheHelpersOfSSH(t *testing.T) {
	for name, command := range map[string]string{
		"the proxy of a jump":  `ln -s /bin/bash ssh; mkfifo never; ./ssh -c 'echo $$ > pid; read < never' -W host:22`,
		"a helper of an agent": `ln -s /bin/bash gpg-agent; setsid ./gpg-agent -c 'sleep 600 & echo $! > pid; wait'`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			var pid int
			err := Hook{
				Command: "cd '" + t.TempDir() + "'; " + command + " >/dev/null 2>&1 & until test -s pid; do sleep 0.05; done; cat pid",
				Permit:  func() Time { return Now() + time.Hour },
				Say:     func(line string) { _, _ = fmt.Sscan(line, &pid) },
			}.Run(ctx)
			if err != nil || pid == 0 {
				t.Fatalf("the helper was process %d: %v", pid, err)
			}
			_ = syscall.Kill(pid, syscall.SIGKILL)
		})
	}
}

func TestEndingAHookEndsAllThatItStarted(t *testing.T) {
	const job = `sh -c 'trap "" TERM; echo $$; exec sleep 600'`
	for name, command := range map[string]string{
		"under timeout":        "timeout 600 " + job + "; true",
		"in another session":   "setsid " + job + "; true",
		"there, and an orphan": "(setsid " + job + " &); sleep 600",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var pid int
			err := Hook{Command: command, Permit: func() Time { return Now() + time.Hour }, Say: func(line string) {
				if pid == 0 {
					pid, _ = strconv.Atoi(line)
				}
				cancel()
			}}.Run(ctx)
			if err == nil || pid == 0 {
				t.Fatalf("its job was process %d: %v", pid, err)
			} else if syscall.Kill(pid, syscall.SIGKILL) == nil {
				t.Error("its job was still running")
			}
		})
	}
}
