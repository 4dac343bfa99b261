// Package guest boots Debian's kernels in QEMU, to test Relay on other kernels
// than the host's. A guest sees the host's files, with a disk of its own laid
// over them. Its processor is emulated, so it shows correctness and not speed.
package guest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// SharedDir is where a guest finds the files in [Guest.Shared].
const SharedDir = "/run/shared"

// A Guest is a machine whose disk outlives its boots. It runs one script at a time.
type Guest struct {
	Dir     string // for its disk, its console's log and what it shares
	Systemd bool   // otherwise nothing runs but scripts
	NIC     *NIC   // nil for none
	// Favoured is for a guest that serves clients, and so has deadlines to meet. It has one processor,
	// which never waits for its turn, and it comes first on a busy host.
	Favoured bool

	qemu     *exec.Cmd
	requests io.Writer
	statuses chan string // closed when QEMU has exited
	exit     error       // how it did
}

// Shared is a directory that both the host and the guest may write to.
func (g *Guest) Shared() string  { return filepath.Join(g.Dir, "shared") }
func (g *Guest) disk() string    { return filepath.Join(g.Dir, "disk") }
func (g *Guest) initrd() string  { return filepath.Join(g.Dir, "initrd") }
func (g *Guest) console() string { return filepath.Join(g.Dir, "console") }

// Boot returns when the guest can run scripts. A reboot powers it off, so that
// the caller can choose the next kernel.
func (g *Guest) Boot(ctx context.Context, k Kernel) error {
	if err := errors.Join(g.makeDisk(ctx), k.writeInitrd(ctx, g.initrd())); err != nil {
		return err
	}
	if err := g.start(g.command(k)); err != nil {
		return err
	}
	if _, err := g.awaitStatus(ctx); err != nil {
		g.PowerOff()
		return fmt.Errorf("boot Linux %s: %w\n%s", k.Release, err, g.Console())
	}
	return nil
}

func (g *Guest) makeDisk(ctx context.Context) error {
	if _, err := os.Stat(g.disk()); err == nil {
		return nil
	}
	_, err := run(ctx, "", "mkfs.ext4", "-q", g.disk(), "2G")
	return errors.Join(err, os.MkdirAll(g.Shared(), 0o755))
}

// Run runs a script with bash -e, as root, and returns all that it printed.
func (g *Guest) Run(ctx context.Context, script string) (string, error) {
	if err := os.WriteFile(filepath.Join(g.Shared(), "script"), []byte(script), 0o644); err != nil {
		return "", err
	}
	if _, err := io.WriteString(g.requests, "\n"); err != nil {
		return "", ErrOff
	}
	status, err := g.awaitStatus(ctx)
	if err != nil {
		g.PowerOff() // or this script's status would pass for the next one's
	} else if status != "0" {
		err = fmt.Errorf("exit status %s", status)
	}
	output, _ := os.ReadFile(filepath.Join(g.Shared(), "output")) // there is none if the script never began
	return string(output), err
}

// ErrOff is the error for using a guest that is not running.
var ErrOff = errors.New("the guest has powered off")

func (g *Guest) awaitStatus(ctx context.Context) (string, error) {
	select {
	case status, on := <-g.statuses:
		if !on {
			return "", errors.Join(ErrOff, g.exit)
		}
		return status, nil
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

// AwaitOff waits for the guest to power off or reboot by itself.
func (g *Guest) AwaitOff(ctx context.Context) error {
	for {
		if _, err := g.awaitStatus(ctx); errors.Is(err, ErrOff) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// PowerOff pulls the plug. It may be repeated.
func (g *Guest) PowerOff() {
	if g.qemu != nil {
		_ = g.qemu.Process.Kill() // it may have exited
		_ = g.AwaitOff(context.Background())
	}
}

// Console returns the last of what the guest has said there, in all of its boots.
func (g *Guest) Console() string {
	text, _ := os.ReadFile(g.console()) // there is none before the first boot
	lines := strings.SplitAfter(strings.ToValidUTF8(string(text), ""), "\n")
	return strings.Join(lines[max(len(lines)-200, 0):], "")
}
