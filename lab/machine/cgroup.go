package machine

import (
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// Cgroup leads to the machine's cgroup, if [Machine.AddCgroup] has made one.
func (m Machine) Cgroup() string { return filepath.Join(m.RunDir(), "cgroup") }

// AddCgroup makes a cgroup, beneath the caller's, for the processes that the machine starts from now on.
// An agent attaches programs there, which on the host's own would see the binds of every lab.
func (m Machine) AddCgroup() error {
	own, err := ownCgroup()
	if err != nil {
		return err
	}
	netns, err := os.Readlink(m.NetnsPath())
	if err != nil {
		return err
	}
	place := fnv.New32a() // labs in two containers may have one name
	place.Write([]byte(m.Dir))
	dir := filepath.Join(own, fmt.Sprintf("%s-%x", m.Name, place.Sum32()))
	// The link goes by the holder's root, since a command on a node has no cgroups in its /sys.
	if err := os.Symlink(filepath.Join(netns, "../../root", dir), m.Cgroup()); err != nil {
		return err
	}
	return os.MkdirAll(dir, 0o755)
}

// ownCgroup fails if what is mounted does not begin where the caller's cgroup namespace does.
// A cgroup that was made there would escape the caller's limits.
func ownCgroup() (string, error) {
	root, err := datapath.FindCgroup2("/sys/fs/cgroup")
	if err != nil {
		return "", err
	}
	all, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", err
	}
	_, own, _ := strings.Cut("\n"+string(all), "\n0::")
	own, _, _ = strings.Cut(own, "\n")
	dir := filepath.Join(root, own)
	members, _ := os.ReadFile(filepath.Join(dir, "cgroup.procs"))
	if !slices.Contains(strings.Fields(string(members)), strconv.Itoa(os.Getpid())) {
		return "", fmt.Errorf("%s is not the cgroup of this process", dir)
	}
	return dir, nil
}

// cgroupRemover must be called before the holder is killed. It does its best, since an empty cgroup harms nobody.
func (m Machine) cgroupRemover() (remove func()) {
	dir, err := os.Readlink(m.Cgroup())
	if err != nil {
		return func() {}
	}
	_, direct, _ := strings.Cut(dir, "/root") // for a holder that has died
	for _, dir := range []string{dir, direct} {
		if parent, err := os.Open(filepath.Dir(dir)); err == nil {
			return func() {
				_ = unix.Unlinkat(int(parent.Fd()), filepath.Base(dir), unix.AT_REMOVEDIR)
				parent.Close()
			}
		}
	}
	return func() {}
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
