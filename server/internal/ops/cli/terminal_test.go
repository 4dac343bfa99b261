package cli

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

func TestADaemonOutlivesItsLogsReader(t *testing.T) {
	if os.Getenv("AS_DAEMON") != "" {
		OutliveTerminal()
		fmt.Fprintln(os.Stderr, "a warning")
		return
	}
	reader, log, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	reader.Close()
	daemon := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	daemon.Env, daemon.Stderr = append(os.Environ(), "AS_DAEMON=1"), log
	if err := daemon.Run(); err != nil {
		t.Error(err)
	}
}
