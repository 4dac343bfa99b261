package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

func TestTidewaterOutlivesItsTerminalAndTheReaderOfItsLog(t *testing.T) {
	if os.Getenv("TIDEWATER_TEST_CHILD") != "" {
		commands["probe"] = func(context.Context, []string) error {
			fmt.Fprintln(os.Stderr, "nobody reads this")
			runtime.LockOSThread()
			return syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGHUP) // which is handled before it returns
		}
		os.Args = []string{"tidewater", "probe"}
		main()
		return
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer writer.Close()
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Stderr = append(os.Environ(), "TIDEWATER_TEST_CHILD=1"), writer
	if err := cmd.Run(); err != nil {
		t.Error(err)
	}
}
