package datapath

import (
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
	for name, program := range loaded.Programs {
		l, err := link.AttachCgroup(link.CgroupOptions{Path: cgroup, Attach: spec.Programs[name].AttachType, Program: program})
		if err == nil {
			err = errors.Join(pinOver(l, filepath.Join(g.dir, name)), l.Close())
		}
		if err != nil {
			return fmt.Errorf("attach %s to %s: %w", name, cgroup, err)
		}
	}
	return nil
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
