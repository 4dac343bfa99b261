package machine

import (
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// Cgroup leads to the machine's cgroup, if [Machine.AddCgroup] has made one.
func (m Machine) Cgroup() string { return filepath.Join(m.RunDir(), "cgroup") }

// AddCgroup makes a cgroup, beneath the caller's, for the processes that the machine starts from now on.
// An agent attaches programs there, which on the host's own would see the binds of every lab.
func (m Machine) AddCgroup() error {
	root, err := datapath.FindCgroup2("/sys/fs/cgroup")
	if err != nil {
		return err
	}
	all, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return err
	}
	_, own, _ := strings.Cut("\n"+string(all), "\n0::")
	own, _, _ = strings.Cut(own, "\n")
	place := fnv.New32a() // labs in two containers may have one name
	place.Write([]byte(m.Dir))
	dir := filepath.Join(root, own, fmt.Sprintf("%s-%x", m.Name, place.Sum32()))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.Symlink(dir, m.Cgroup())
}

// removeCgroup does its best, since an empty cgroup harms nobody.
func (m Machine) removeCgroup() {
	if dir, err := os.Readlink(m.Cgroup()); err == nil {
		_ = os.Remove(dir)
	}
}

// forkExec starts a process in the machine's cgroup, if it has one and the kernel allows.
func (m Machine) forkExec(path string, argv []string, attr *syscall.ProcAttr) (pid int, _ error) {
	if cgroup, err := os.Open(m.Cgroup()); err == nil {
		defer cgroup.Close()
		inside, sys := *attr, *attr.Sys
		inside.Sys, sys.UseCgroupFD, sys.CgroupFD = &sys, true, int(cgroup.Fd())
		if pid, err := syscall.ForkExec(path, argv, &inside); err == nil {
			return pid, nil
		}
	}
	return syscall.ForkExec(path, argv, attr)
}

// joinCgroup is the same for this process.
func (m Machine) joinCgroup() {
	_ = os.WriteFile(filepath.Join(m.Cgroup(), "cgroup.procs"), []byte("0"), 0)
}
