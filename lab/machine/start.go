package machine

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// GuestRole is the role of commands run by [Machine.Exec], and of their children.
const GuestRole = "guest"

// Nobody is the user and group of unprivileged programs.
const Nobody = 65534

// A Program is something to run in the background.
type Program struct {
	Role         string // names its log and its processes
	Path         string
	Args         []string
	Env          []string // besides the caller's RELAY_ and GO variables
	Unprivileged bool
	Nice         int // as in [SetNice]
}

// A Child is a program that this process started, and which may outlive it.
type Child struct {
	Process
	Log    string
	exited chan struct{}
	status syscall.WaitStatus
}

// Exited is closed when the child has ended.
func (c *Child) Exited() <-chan struct{} { return c.exited }

// Err says how a child that has exited ended: nil for success.
func (c *Child) Err() error {
	switch {
	case c.status.Signaled():
		return fmt.Errorf("signal: %v", c.status.Signal())
	case c.status.ExitStatus() != 0:
		return fmt.Errorf("exit status %d", c.status.ExitStatus())
	}
	return nil
}

// Start runs p in a session of its own, with its output appended to its log.
func (m Machine) Start(p Program) (child *Child, err error) {
	// Nobody may be unable to walk the path to the program, so it is handed the directory.
	dir, err := os.Open(filepath.Dir(p.Path))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	err = m.Enter(func() (err error) {
		child, err = m.spawn(p, "/proc/self/fd/3/"+filepath.Base(p.Path), dir)
		return err
	})
	return child, err
}

// spawn executes path in the calling thread's namespace, with files as descriptors 3 and up.
func (m Machine) spawn(p Program, path string, files ...*os.File) (*Child, error) {
	null, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer null.Close()
	log, err := os.OpenFile(filepath.Join(m.LogDir(), p.Role+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	// A pipe or lock that our own caller leaked to us must not be held for the life of the lab.
	if err := unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return nil, fmt.Errorf("close_range: %w", err)
	}

	var pidfd int
	attr := &syscall.ProcAttr{
		Dir: "/",
		Env: m.environ(p.Role, slices.DeleteFunc(os.Environ(), isPrivate), p.Env),
		Sys: &syscall.SysProcAttr{Setsid: true, PidFD: &pidfd},
	}
	for _, f := range append([]*os.File{null, log, log}, files...) {
		attr.Files = append(attr.Files, f.Fd())
	}
	if p.Unprivileged {
		attr.Sys.Credential = &syscall.Credential{Uid: Nobody, Gid: Nobody}
	}
	pid, err := m.forkExec(path, append([]string{p.Path}, p.Args...), attr)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", p.Path, err)
	}
	if p.Nice != 0 {
		SetNice(pid, p.Nice)
	}
	child := &Child{Process: Process{PID: pid, Role: p.Role, Machine: m}, Log: log.Name(), exited: make(chan struct{})}
	go child.reap(pidfd)
	return child, nil
}

// SetNice sets the priority of a process's session, on a kernel that shares the CPU out by those.
func SetNice(pid, nice int) {
	_ = os.WriteFile(procFile(pid, "autogroup"), fmt.Append(nil, nice), 0) // without it, it is only slower
}

// reap waits in the runtime's poller. os/exec would block one thread for each
// of a large lab's thousands of children.
func (c *Child) reap(pidfd int) {
	defer close(c.exited)
	_ = unix.SetNonblock(pidfd, true)
	f := os.NewFile(uintptr(pidfd), "pidfd")
	defer f.Close()
	raw, _ := f.SyscallConn() // fails only for a closed file
	_ = raw.Read(func(uintptr) bool {
		pid, err := syscall.Wait4(c.PID, &c.status, syscall.WNOHANG, nil)
		return pid != 0 || err != nil
	})
}

// Exec replaces this process with a command on the machine, which so gets its
// descriptors, signals and exit status. It returns only if that fails.
func (m Machine) Exec(argv []string, env ...string) error {
	path, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	m.joinCgroup()
	return m.Enter(func() error {
		if err := mountSysfs(); err != nil {
			return fmt.Errorf("mount /sys: %w", err)
		}
		return fmt.Errorf("run %s: %w", path, syscall.Exec(path, argv, m.environ(GuestRole, os.Environ(), env)))
	})
}

// mountSysfs gives this thread a /sys/class/net that lists its namespace's links.
func mountSysfs() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := unix.Mount("", "/sys", "", unix.MS_SLAVE|unix.MS_REC, ""); err != nil {
		return err
	}
	// The kernel refuses to stack a sysfs on itself, which means that it is the right one already.
	if err := unix.Mount("sysfs", "/sys", "sysfs", 0, ""); err != unix.EBUSY {
		return err
	}
	return nil
}

// environ returns inherited, overridden by own and by the mark of a process in that role.
func (m Machine) environ(role string, inherited, own []string) []string {
	cmd := exec.Cmd{Env: slices.Concat(inherited, own, []string{m.mark() + role})}
	return cmd.Environ() // keeps the last of each name
}

func isPrivate(variable string) bool {
	return !strings.HasPrefix(variable, "RELAY_") && !strings.HasPrefix(variable, "GO")
}
