package datapath

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	tapName = "relay-hold"
	// tapQueue is how many frames may wait in the kernel for the agent to read them.
	tapQueue = 16384
)

// A tap is the device through which held frames reach this process and go
// back. It offers no offloads, so the kernel cuts batches up and completes
// their checksums first, and a frame's bytes are all there is to keep.
// It is persistent, so that the pinned programs' index for it stays good.
type tap struct {
	index   int
	fd      int
	file    *os.File // owns fd
	poller  syscall.RawConn
	devices *os.File // the counters of the devices in its namespace
}

// openTAP goes on with the last agent's descriptor, and so with its queue, if that was kept and is still good.
func openTAP(kept *os.File) (*tap, error) {
	if fd, ok := duplicateTAP(kept); ok {
		return newTAP(fd, true)
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("TUN is unavailable (run `modprobe tun`, and allow /dev/net/tun): %w", err)
	}
	if err := bindTAP(fd); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("make %s: %w", tapName, err)
	}
	return newTAP(fd, false)
}

// duplicateTAP fails if the device has been deleted or renamed.
func duplicateTAP(kept *os.File) (fd int, ok bool) {
	raw, err := kept.SyscallConn()
	if err != nil {
		return 0, false
	}
	_ = raw.Control(func(old uintptr) {
		var device unix.Ifreq
		if unix.IoctlIfreq(int(old), unix.TUNGETIFF, &device) == nil && device.Name() == tapName && unix.SetNonblock(int(old), true) == nil {
			fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0)
			ok = err == nil
		}
	})
	return fd, ok
}

func newTAP(fd int, kept bool) (*tap, error) {
	t := &tap{fd: fd, file: os.NewFile(uintptr(fd), tapName)}
	if err := t.configure(kept); err != nil {
		t.close()
		return nil, fmt.Errorf("set up %s: %w", tapName, err)
	}
	return t, nil
}

func bindTAP(fd int) error {
	request, err := unix.NewIfreq(tapName)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); errors.Is(err, unix.EBUSY) {
		return fmt.Errorf("another agent is running on this host: %w", err)
	} else if err != nil {
		return err
	}
	return unix.IoctlSetInt(fd, unix.TUNSETPERSIST, 1)
}

func (t *tap) configure(kept bool) (err error) {
	if t.poller, err = t.file.SyscallConn(); err != nil {
		return err
	}
	if t.devices, err = os.Open("/proc/thread-self/net/dev"); err != nil {
		return err
	}
	device, err := netlink.LinkByName(tapName)
	if err != nil {
		return err
	}
	t.index = device.Attrs().Index
	if kept { // it is set up, and to do that again would drop the frames that come meanwhile
		return netlink.LinkSetUp(device)
	}
	noQueue := &netlink.GenericQdisc{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: t.index, Parent: netlink.HANDLE_ROOT},
		QdiscType:  "noqueue",
	}
	return errors.Join(
		// A device that merely regains its carrier drops frames until a kernel worker notices.
		netlink.LinkSetDown(device),
		quietIPv6(device),
		netlink.LinkSetTxQLen(device, tapQueue),
		netlink.QdiscReplace(noQueue),
		netlink.LinkSetUp(device),
	)
}

// quietIPv6 keeps the kernel's own frames out of the hold. A container cannot write /proc/sys, and there it will do
// to give the device no address: the few frames that are then sent have no slot.
func quietIPv6(device netlink.Link) error {
	err := os.WriteFile("/proc/sys/net/ipv6/conf/"+device.Attrs().Name+"/disable_ipv6", []byte("1"), 0)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, unix.EROFS):
		return netlink.LinkSetIP6AddrGenMode(device, nl.IN6_ADDR_GEN_MODE_NONE)
	}
	return err
}

// HoldDevice is for whoever can keep a descriptor while there is no agent, and give it back as [Config.KeptHold].
// Held frames wait in the kernel meanwhile. No gate can be opened without it.
func (g *Gate) HoldDevice() syscall.Conn { return g.hold.tap.file }

// read returns the next frame, in buf, without waiting for one.
func (t *tap) read(buf []byte) (frame []byte, ok bool) {
	n, err := unix.Read(t.fd, buf)
	if err != nil {
		return nil, false
	}
	return buf[:n], true
}

// write passes a frame through the gate again, on the calling thread.
func (t *tap) write(frame []byte) error {
	_, err := unix.Write(t.fd, frame)
	return err
}

// dropped returns how many frames found the queue full, or no agent. Netlink
// would answer under a lock that a busy host holds for seconds, and an agent
// that is so late with its status is taken to be down.
func (t *tap) dropped() (uint64, error) {
	const txDropped = 11 // the column
	lines := bufio.NewScanner(io.NewSectionReader(t.devices, 0, math.MaxInt64))
	for lines.Scan() {
		name, counters, _ := strings.Cut(lines.Text(), ":")
		if columns := strings.Fields(counters); strings.TrimSpace(name) == tapName && len(columns) > txDropped {
			return strconv.ParseUint(columns[txDropped], 10, 64)
		}
	}
	return 0, fmt.Errorf("read the counters of %s: %w", tapName, cmp.Or(lines.Err(), fs.ErrNotExist))
}

func (t *tap) close() error {
	if t.devices != nil {
		t.devices.Close()
	}
	return t.file.Close()
}
