package guest

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// processor lacks CMPXCHG16B, which corrupts the flags in QEMU 7.2. See journal/bugs/T10-an-oops-in-a-guest.md.
const processor = "qemu64,cx16=off"

// favour is the niceness of a [Guest] that is Favoured.
const favour = -15

func (g *Guest) command(k Kernel) *exec.Cmd {
	options := "console=ttyS0 quiet loglevel=4 panic=-1 net.ifnames=0 no_timer_check"
	// These spare the emulator. With addresses that repeat, it translates each program once.
	options += " norandmaps mitigations=off init_on_alloc=0"
	if g.Systemd {
		options += " with_systemd=1 systemd.unit=multi-user.target systemd.getty_auto=no systemd.journald.forward_to_console=1"
		for _, unit := range []string{"getty.target", "timers.target", "kmod-static-nodes.service", "systemd-binfmt.service"} {
			options += " systemd.mask=" + unit
		}
	}
	// Two processors show races that one would not. They take turns on one thread, so each may wait 100 ms. With a thread
	// for each, QEMU runs code that the kernel has since patched. See journal/bugs/a-breakpoint-that-was-gone.md.
	processors := "2"
	if g.Favoured {
		processors = "1"
	}
	qemu := exec.Command("qemu-system-x86_64", "-accel", "tcg,thread=single", "-cpu", processor, "-smp", processors, "-m", "2G",
		"-nodefaults", "-display", "none", "-no-reboot", "-kernel", k.image(), "-initrd", g.initrd(), "-append", options,
		"-chardev", "file,id=console,append=on,path="+g.console(), "-serial", "chardev:console", "-serial", "stdio",
		"-drive", "if=virtio,format=raw,cache=unsafe,file="+g.disk(),
		"-virtfs", "local,mount_tag=host,path=/,readonly=on,security_model=none,multidevs=remap",
		"-virtfs", "local,mount_tag=shared,security_model=none,path="+g.Shared())
	if g.NIC != nil {
		qemu.ExtraFiles = []*os.File{g.NIC.tap}
		qemu.Args = append(qemu.Args, "-netdev", "tap,id=nic,fd=3", "-device", "virtio-net-pci,netdev=nic,romfile=,mac="+g.NIC.mac.String())
	}
	return qemu
}

// start runs QEMU from a thread of its own, so that it dies with this process and no sooner.
func (g *Guest) start(qemu *exec.Cmd) error {
	log, err := os.OpenFile(g.console(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	qemu.Stderr, qemu.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: g.Favoured}
	requests, errIn := qemu.StdinPipe()
	answers, errOut := qemu.StdoutPipe()
	if err := errors.Join(errIn, errOut); err != nil {
		return err
	}
	started, statuses := make(chan error), make(chan string)
	go func() {
		runtime.LockOSThread()
		defer close(statuses)
		if g.Favoured {
			_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), favour) // QEMU inherits it; without it, it is only slower
		}
		err := qemu.Start()
		if started <- err; err != nil {
			return
		}
		if g.Favoured { // Linux may share a core out by session first, and each of the lab's daemons has one
			_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", qemu.Process.Pid), fmt.Append(nil, favour), 0)
		}
		for lines := bufio.NewScanner(answers); lines.Scan(); {
			statuses <- strings.TrimSpace(lines.Text())
		}
		g.exit = qemu.Wait()
	}()
	if err := <-started; err != nil {
		return err
	}
	g.qemu, g.requests, g.statuses = qemu, requests, statuses
	return nil
}
