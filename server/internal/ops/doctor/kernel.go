package doctor

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/repair"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// Features are tried, since a kernel's version says little of how it was built.

func (e *exam) checkEBPF() Finding {
	probe := datapath.ProbeFront
	if e.Role == Gateway {
		probe = datapath.ProbeGate
	}
	if err := probe(); err != nil {
		return fail(err.Error(), "run Linux 6.1 or later, built with CONFIG_BPF_SYSCALL, outside any user namespace")
	}
	var host unix.Utsname
	_ = unix.Uname(&host) // it cannot fail
	hook, err := datapath.ProbeHook(e.Link)
	if err != nil {
		return fail(err.Error(), "run a kernel with tcx (Linux 6.6 or later), or fix the link as it says")
	}
	return ok("Linux %s accepts the programs, and attaches them with %s", unix.ByteSliceToString(host.Release[:]), hook)
}

func (e *exam) checkBPFFS() Finding {
	if err := datapath.ProbeBPFFS(e.PinDir); err != nil {
		return fail(err.Error(), "mount -t bpf bpf /sys/fs/bpf, and keep pin-dir under it")
	}
	return ok("%s is on bpffs", e.PinDir)
}

func (e *exam) checkCgroup() Finding {
	const refused = ", so the agent refuses every worker but root's"
	dir, err := datapath.FindCgroup2(e.Cgroup)
	if err != nil {
		return warn(err.Error()+refused, "mount cgroup v2, set cgroup to its directory, and restart the agent")
	}
	found := e.process == self
	_ = fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, _ error) error {
		if !found && filepath.Base(path) == "cgroup.procs" {
			pids, _ := os.ReadFile(filepath.Join(dir, path))
			found = slices.Contains(strings.Fields(string(pids)), filepath.Base(e.process.dir))
		}
		return nil
	})
	if !found {
		return warn(e.process.name+" is not in "+dir+refused, "set cgroup to one that has the agent and its workers, and restart the agent")
	}
	return ok("a worker must be root's, or else run in %s as a service's user or a worker-user", dir)
}

func (e *exam) checkTUN() Finding {
	const path = "/dev/net/tun"
	tun, err := os.OpenFile(path, os.O_RDWR, 0)
	if err == nil {
		defer tun.Close()
		_, err = unix.IoctlGetUint32(int(tun.Fd()), unix.TUNGETFEATURES)
	}
	if err != nil {
		return fail("held packets need TUN: "+err.Error(), "modprobe tun, and let the agent open "+path)
	}
	return ok("%s works", path)
}

func (e *exam) checkRepair() Finding {
	host, err := repair.Open()
	if err != nil {
		return fail(err.Error(), "run Linux 6.1 or later, built with CONFIG_INET_DIAG and CONFIG_XFRM_USER, outside any user namespace")
	}
	defer host.Close()
	diag, err := sockdiag.Open()
	if err == nil {
		defer diag.Close()
		err = diag.ProbeDestroy()
	}
	if err != nil {
		return fail(err.Error(), "modprobe tcp_diag, or run a kernel built with CONFIG_INET_DIAG_DESTROY")
	}
	if _, err := diag.Abstracts(); err != nil {
		return fail(err.Error(), "modprobe unix_diag; without it no drain can tell that every worker has answered")
	}
	if limits := host.Limits(); len(limits) > 0 {
		return ok("sockets can be repaired, listed and destroyed; on this kernel, %s", strings.Join(limits, ", and "))
	}
	return ok("sockets can be repaired, listed and destroyed")
}
