package datapath

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// GuardBinds attaches the programs of bpf/binds.c to a cgroup, in place of an earlier agent's. They are pinned,
// since sockets stay frozen if the agent dies. It does nothing if cgroup is empty. Call it before the gate is shared.
func (g *Gate) GuardBinds(cgroup string) error {
	if cgroup == "" {
		return nil
	}
	cgroup, err := FindCgroup2(cgroup)
	if err != nil {
		return err
	}
	spec, err := loadBinds()
	if err != nil {
		return err
	}
	for _, m := range spec.Maps {
		m.Pinning = ebpf.PinByName
	}
	loaded, err := ebpf.NewCollectionWithOptions(spec, ebpf.CollectionOptions{Maps: ebpf.MapOptions{PinPath: g.dir}})
	if err != nil {
		return fmt.Errorf("load the programs that watch binds (they need CONFIG_CGROUP_BPF): %w", err)
	}
	defer loaded.Close()
	g.lent = loaded.DetachMap("lent")
	g.onClose(g.lent.Close)
	g.born = loaded.DetachMap("born")
	g.onClose(g.born.Close)
	if !g.NotesSockets() { // an earlier agent's program stays, for the notes that are left
		onClose := loaded.DetachProgram("on_close")
		g.onClose(onClose.Close)
		g.watchCloses = func() error { return g.attachToCgroup(cgroup, "on_close", ebpf.AttachCgroupInetSockRelease, onClose) }
	}
	var timeouts error
	for name, program := range loaded.Programs {
		err := g.attachToCgroup(cgroup, name, spec.Programs[name].AttachType, program)
		if err != nil && name == "on_tcp" {
			timeouts = fmt.Errorf("%w: attach %s to %s: %w", ErrTimeoutsRun, name, cgroup, err)
		} else if err != nil {
			g.lent, g.watchCloses = nil, nil // some of the programs are no guard
			return fmt.Errorf("attach %s to %s: %w", name, cgroup, err)
		}
	}
	return cmp.Or(g.proveOwnSockets(cgroup), timeouts)
}

func (g *Gate) attachToCgroup(cgroup, name string, hook ebpf.AttachType, program *ebpf.Program) error {
	l, err := link.AttachCgroup(link.CgroupOptions{Path: cgroup, Attach: hook, Program: program})
	if err != nil {
		return err
	}
	return errors.Join(pinOver(l, filepath.Join(g.dir, name)), l.Close())
}

// ErrTimeoutsRun means that binds are guarded, but that the program of bpf/timers/timeouts.h is missing. Other software may have that hook to itself.
var ErrTimeoutsRun = errors.New("TCP's timeouts will run on while the gate has no lease")

// proveOwnSockets fails unless the agent is in the cgroup. The sockets that it rebuilds are of its own, and must move again.
func (g *Gate) proveOwnSockets(cgroup string) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(fd)
	if err = g.ProveNoBind(fd); errors.Is(err, ErrUnguarded) {
		g.lent = nil
		return fmt.Errorf("the agent is not in %s", cgroup)
	}
	return err
}

// FindCgroup2 also looks where systemd mounts it on a host that still uses version 1.
func FindCgroup2(dir string) (string, error) {
	for _, path := range []string{dir, filepath.Join(dir, "unified")} {
		var fs unix.Statfs_t
		if unix.Statfs(path, &fs) == nil && fs.Type == unix.CGROUP2_SUPER_MAGIC {
			return path, nil
		}
	}
	return "", fmt.Errorf("%s is not on cgroup v2", dir)
}

// pinOver replaces whatever is pinned at path, in one step.
func pinOver(l link.Link, path string) error {
	if err := os.RemoveAll(path + draftSuffix); err != nil {
		return err
	}
	if err := l.Pin(path + draftSuffix); err != nil {
		return err
	}
	return os.Rename(path+draftSuffix, path)
}

// ForbidBind keeps a socket from ever being bound again, if the gate guards binds. It does not take the socket's lock.
func (g *Gate) ForbidBind(fd int) error {
	if g.lent == nil {
		return nil
	}
	if err := g.lent.Update(int32(fd), uint8(1), ebpf.UpdateNoExist); err != nil && !errors.Is(err, ebpf.ErrKeyExist) {
		return fmt.Errorf("keep it from being bound again: %w", err)
	}
	return nil
}

// NoteNursery is [Gate.ForbidBind] for all the sockets of a listener, and has each get the congestion window that its order names.
func (g *Gate) NoteNursery(fd int) error {
	if g.born == nil {
		return nil
	}
	return g.born.Put(int32(fd), uint8(1))
}

// ErrUnguarded is the error for a socket whose binds the gate does not see.
var ErrUnguarded = errors.New("it was made outside the agent's --cgroup, or the agent has none: " +
	"mount cgroup v2 and give the agent a cgroup that has it and every worker, or run the worker as root")

// ProveNoBind is [Gate.ForbidBind], but fails unless the kernel then refuses a bind. It takes the socket's lock.
func (g *Gate) ProveNoBind(fd int) error {
	if err := g.ForbidBind(fd); err != nil {
		return err
	}
	// No TCP socket can have a multicast address, but the programs are asked first.
	if g.lent != nil && (errors.Is(unix.Bind(fd, &unix.SockaddrInet6{Addr: [16]byte{0xff, 0x0e, 15: 1}}), unix.EPERM) || listensForMPTCP(fd)) {
		return nil
	}
	return ErrUnguarded
}

// listensForMPTCP tells of a socket that refuses a bind without asking the programs. Those that it accepts are proved as they are lent.
func listensForMPTCP(fd int) bool {
	protocol, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	listening, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	return protocol == unix.IPPROTO_MPTCP && listening == 1
}
