// Package machine makes the lab's computers. A machine is a network namespace,
// a BPF filesystem, and the processes started on it.
//
// Nothing is mounted anywhere. One idle process, the holder, holds the
// namespace and the filesystem open, and symbolic links lead to them through
// /proc. So a machine looks the same from every mount namespace, and its
// kernel state ends with its processes.
package machine

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/netns"
)

// netnsDir is where "ip netns" looks for names.
const netnsDir = "/run/netns"

const holderRole = "holder"

// ErrOff is the error for using a machine that is not running.
var ErrOff = errors.New("it is powered off")

// A Machine may be running or not; all of its state is outside this process.
type Machine struct {
	Name string // unique on this host; "ip netns exec" accepts it
	Dir  string // outlives power loss
}

// RunDir is a directory that is emptied when the machine loses power.
func (m Machine) RunDir() string { return filepath.Join(m.Dir, "run") }

// PinDir is the root of the machine's own BPF filesystem.
func (m Machine) PinDir() string { return filepath.Join(m.RunDir(), "bpf") }

// LogDir holds one log for each role that has run on the machine.
func (m Machine) LogDir() string { return filepath.Join(m.Dir, "log") }

// NetnsPath names the machine's network namespace, while it is on.
func (m Machine) NetnsPath() string { return filepath.Join(m.RunDir(), "netns") }
func (m Machine) inodeFile() string { return filepath.Join(m.RunDir(), "netns.inode") }
func (m Machine) alias() string     { return filepath.Join(netnsDir, m.Name) }

// Boot starts the machine with nothing but a loopback link, which is down.
func (m Machine) Boot() error {
	for _, dir := range []string{netnsDir, m.RunDir(), m.LogDir()} {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
	}
	err := netns.OnOwnThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("make a network namespace (the lab needs root): %w", err)
		}
		return m.startHolder()
	})
	if err != nil {
		return err
	}
	return os.Symlink(m.NetnsPath(), m.alias())
}

// startHolder runs on a thread that is in the new namespace.
func (m Machine) startHolder() error {
	sleep, err := exec.LookPath("sleep")
	if err != nil {
		return err
	}
	netns, err := os.Open(threadNetns)
	if err != nil {
		return err
	}
	defer netns.Close()
	bpffs, err := newBPFFilesystem()
	if err != nil {
		return fmt.Errorf("make a BPF filesystem: %w", err)
	}
	defer bpffs.Close()

	// The inode is written first, so that no process exists that Processes would miss.
	if err := os.WriteFile(m.inodeFile(), strconv.AppendUint(nil, inodeOf(netns), 10), 0o644); err != nil {
		return err
	}
	holder, err := m.spawn(Program{Role: holderRole, Path: sleep, Args: []string{"infinity"}}, sleep, netns, bpffs)
	if err != nil {
		return err
	}
	return errors.Join(
		os.Symlink(fmt.Sprintf("/proc/%d/fd/3", holder.PID), m.NetnsPath()),
		os.Symlink(fmt.Sprintf("/proc/%d/fd/4", holder.PID), m.PinDir()),
	)
}

func newBPFFilesystem() (*os.File, error) {
	config, err := unix.Fsopen("bpf", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(config)
	if err := unix.FsconfigCreate(config); err != nil {
		return nil, err
	}
	root, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(root), "bpffs"), nil
}

// Running reports whether the machine has power.
func (m Machine) Running() bool {
	netns, err := m.Netns()
	if err != nil {
		return false
	}
	netns.Close()
	return true
}

// Halt cuts the power of machines in any state, half booted included.
func Halt(machines ...Machine) error {
	for _, m := range machines {
		// The sockets of dead processes would keep the namespace alive for
		// minutes, trying to say goodbye. Failing to hurry them does no other harm.
		_ = m.Sysctl(map[string]string{"net/ipv4/tcp_orphan_retries": "1", "net/ipv4/tcp_fin_timeout": "1"})
		defer m.cgroupRemover()()
	}
	var killed []Process
	defer func() { AwaitReaped(killed...) }()
	// A process may fork between being listed and being killed.
	for left := scan(machines); len(left) > 0; left = scan(machines) {
		if err := Kill(left...); err != nil {
			return err
		}
		killed = append(killed, left...)
	}
	var errs []error
	for _, m := range machines {
		errs = append(errs, m.removeAlias(), os.RemoveAll(m.RunDir()))
	}
	return errors.Join(errs...)
}

// removeAlias spares a namespace of the same name that someone else made.
func (m Machine) removeAlias() error {
	if target, _ := os.Readlink(m.alias()); target != m.NetnsPath() {
		return nil
	}
	if err := os.Remove(m.alias()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
