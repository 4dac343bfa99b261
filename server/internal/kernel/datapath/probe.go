package datapath

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"path/filepath"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/features"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

const needsNewerKernel = "run Linux 6.1 or later, built with CONFIG_BPF_SYSCALL"

// probe names what the process or the kernel lacks, and the remedy.
func probe(pinDir string) error {
	if err := probeCapabilities(); err != nil {
		return err
	}
	if err := features.HaveMapType(ebpf.RingBuf); err != nil {
		return fmt.Errorf("eBPF ring buffers are unavailable (%s): %w", needsNewerKernel, err)
	}
	return ProbeBPFFS(pinDir)
}

// ProbeFront has the kernel verify a front's programs, and keeps nothing of them.
func ProbeFront() error { return probePrograms(loadFront) }

// ProbeGate is like ProbeFront.
func ProbeGate() error { return probePrograms(loadGate) }

func probePrograms(read func() (*ebpf.CollectionSpec, error)) error {
	loaded, err := loadWith(read, probeSettings())
	if err == nil {
		loaded.Close()
	}
	return err
}

// probeSettings switch everything on, since the verifier skips what is dead.
func probeSettings() settings {
	all := settings{VipCount: uint32(MaxVIPs), Mtu: 1500, SharesKernel: 1, HasOpenPorts: 1}
	all.setEgress(steering.Layout{Buckets: 1 << 16, Egress: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("2001:db8::/120")}})
	return all
}

// loadWith pins nothing.
func loadWith(read func() (*ebpf.CollectionSpec, error), s settings) (*ebpf.Collection, error) {
	spec, err := read()
	if err != nil {
		return nil, err
	}
	if err := spec.Variables["settings"].Set(s); err != nil {
		return nil, err
	}
	loaded, err := ebpf.NewCollection(spec)
	if err != nil {
		return nil, fmt.Errorf("load eBPF programs: %w", err)
	}
	return loaded, nil
}

// ProbeHook says how programs would attach to the named link: with tcx, or with clsact.
func ProbeHook(linkName string) (string, error) {
	if hasTCX() {
		return "tcx", nil
	}
	device, err := net.InterfaceByName(linkName)
	if err != nil {
		return "clsact", nil //nolint:nilerr // a missing link is not the kernel's fault
	}
	return "clsact", checkNoIngressQdisc(uint32(device.Index))
}

func probeCapabilities() error {
	var sets [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]); err != nil {
		return fmt.Errorf("read capabilities: %w", err)
	}
	has := func(c int) bool { return sets[c/32].Effective&(1<<(c%32)) != 0 }

	var missing []string
	if !has(unix.CAP_NET_ADMIN) {
		missing = append(missing, "CAP_NET_ADMIN")
	}
	if !has(unix.CAP_BPF) && !has(unix.CAP_SYS_ADMIN) {
		missing = append(missing, "CAP_BPF")
	}
	if !has(unix.CAP_PERFMON) && !has(unix.CAP_SYS_ADMIN) {
		missing = append(missing, "CAP_PERFMON")
	}
	if missing != nil {
		return fmt.Errorf("the process lacks %v: run it as root, or grant them with AmbientCapabilities=", missing)
	}
	return nil
}

// ProbeBPFFS checks the file system on which dir is, or would be made.
func ProbeBPFFS(dir string) error {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	for at := dir; errors.Is(err, fs.ErrNotExist) && at != filepath.Dir(at); {
		at = filepath.Dir(at)
		err = unix.Statfs(at, &stat)
	}
	if err != nil {
		return fmt.Errorf("pin directory %s: %w", dir, err)
	}
	if uint32(stat.Type) != unix.BPF_FS_MAGIC {
		return fmt.Errorf("%s is not on bpffs: choose a directory that is, or run `mount -t bpf bpf %[1]s`", dir)
	}
	return nil
}
