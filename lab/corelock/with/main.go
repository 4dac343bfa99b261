// With runs a program on cores of its own, once they are free. See package corelock.
//
//	with 4 go test ./...
//	with all make sim
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"

	"github.com/tidewater/relay/server/lab/corelock"
)

func main() {
	err := run(os.Args[1:])
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		os.Exit(exit.ExitCode())
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "with:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) < 2 {
		return errors.New("usage: with CORES PROGRAM [ARGUMENT...]")
	}
	n, err := strconv.Atoi(args[0])
	if args[0] == "all" {
		n = runtime.NumCPU()
	} else if err != nil {
		return fmt.Errorf("the cores must be a number or \"all\", not %q", args[0])
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	hold, err := corelock.Take(ctx, n)
	if err != nil {
		return err
	}
	defer hold.Release()
	cmd, err := hold.Command(ctx, args[1:]...)
	if err != nil {
		return err
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	fmt.Fprintln(os.Stderr, "on cores", hold)
	return cmd.Run()
}
