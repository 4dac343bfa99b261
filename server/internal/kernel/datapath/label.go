package datapath

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// A label says that a program on a device is Relay's, and which pins it uses.
// The kernel would say so only to a process with CAP_SYS_ADMIN. It is kept as one
// of the device's alternative names, where a daemon finds it whatever its settings.
type label struct {
	role, name string
	pins       ebpf.MapID // of their identity
	program    ebpf.ProgramID
	device     netlink.Link
}

func (l label) String() string {
	return fmt.Sprintf("relay-%s-%s-%d-%d", l.role, l.name, l.pins, l.program)
}

// readLabels returns those of every device. Some may have outlived their programs.
func readLabels() (labels []label, err error) {
	devices, err := nic.Whole(netlink.LinkList)
	if err != nil {
		return nil, fmt.Errorf("list links: %w", err)
	}
	for _, device := range devices {
		for _, text := range device.Attrs().AltNames {
			l := label{device: device}
			_, err := fmt.Sscanf(strings.ReplaceAll(text, "-", " "), "relay %s %s %d %d", &l.role, &l.name, &l.pins, &l.program)
			if err == nil && l.String() == text {
				labels = append(labels, l)
			}
		}
	}
	return labels, nil
}

// labelled calls attach so that, wherever it is killed, every attached program has a label.
func (n *node) labelled(name string, program ebpf.ProgramID, device uint32, attach func() error) (err error) {
	l := label{role: n.role(), name: name, program: program, device: deviceAt(device)}
	if l.pins, err = pinsID(n.dir); err != nil {
		return err
	}
	if err := netlink.LinkAddAltName(l.device, l.String()); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("label the link: %w", err)
	}
	if err := attach(); err != nil {
		return err
	}
	labels, err := readLabels()
	for _, old := range labels {
		if old.role == l.role && old.name == l.name && old.program != l.program {
			err = errors.Join(err, netlink.LinkDelAltName(old.device, old.String()))
		}
	}
	return err
}

// pinsID identifies the pins in dir for as long as they last. It is zero if there are none.
func pinsID(dir string) (id ebpf.MapID, err error) {
	err = withPinned(dir, identitySpec.Name, func(m *ebpf.Map) error {
		info, err := m.Info()
		if err == nil {
			id, _ = info.ID()
		}
		return err
	})
	return id, err
}

// checkSolePins fails if this role's programs are running on other pins than those
// in dir. They would go on carrying packets, by routes that nobody keeps up to date.
func checkSolePins(dir string) error {
	ours, err := pinsID(dir)
	if err != nil {
		return err
	}
	labels, err := readLabels()
	if err != nil {
		return err
	}
	for _, l := range labels {
		if l.role != filepath.Base(dir) || l.pins == ours {
			continue
		}
		if attached, err := l.neighbours(); err != nil {
			return err
		} else if attached != nil {
			return fmt.Errorf("a %s is already running on %s, and it is not the one pinned in %s: "+
				"set pin-dir back to what it was, or drain this node with that setting and reboot it",
				l.role, l.device.Attrs().Name, filepath.Dir(dir))
		}
	}
	return nil
}

// neighbours returns the programs of the hook to which l's is attached, or nil if it has gone.
func (l label) neighbours() ([]ebpf.ProgramID, error) {
	for _, hook := range []ebpf.AttachType{ebpf.AttachTCXIngress, ebpf.AttachTCXEgress} {
		if ids, err := attachedPrograms(uint32(l.device.Attrs().Index), hook); err != nil || slices.Contains(ids, l.program) {
			return ids, err
		}
	}
	return nil, nil
}
