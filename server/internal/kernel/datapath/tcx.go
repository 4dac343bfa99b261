package datapath

import (
	"errors"
	"io/fs"
	"os"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// hasTCX takes any other refusal, such as for a missing capability, for a yes.
// Attaching will then report it.
var hasTCX = sync.OnceValue(func() bool {
	_, err := link.QueryPrograms(link.QueryOptions{Target: loopback, Attach: ebpf.AttachTCXIngress})
	return !errors.Is(err, unix.EINVAL) && !errors.Is(err, ebpf.ErrNotSupported)
})

// draftSuffix marks a pin that is about to be renamed. A crash may leave one.
const draftSuffix = "_draft"

// attachTCX swaps the program of the link that is pinned at path, if that is in
// the right place. Otherwise a new link goes up before the old one comes down.
func (n *node) attachTCX(path string, program *ebpf.Program, device uint32, hook ebpf.AttachType) error {
	attached, err := attachedPrograms(device, hook)
	if err != nil {
		return err
	}
	old, err := link.LoadPinnedLink(path, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return n.pinNewLink(path, program, device, hook, attached)
	} else if err != nil {
		return err
	}
	defer old.Close()

	info, err := old.Info()
	if err != nil {
		return err
	}
	if inPlace, err := n.isInPlace(info.Program, attached); err != nil {
		return err
	} else if inPlace {
		return errors.Join(old.Update(program), os.RemoveAll(path+draftSuffix))
	}
	if err := n.pinNewLink(path, program, device, hook, attached); err != nil {
		return err
	}
	return old.Detach()
}

// detachTCX does nothing if no link is pinned at path.
func detachTCX(path string) error {
	l, err := link.LoadPinnedLink(path, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer l.Close()
	return errors.Join(l.Detach(), l.Unpin())
}

func (n *node) pinNewLink(path string, program *ebpf.Program, device uint32, hook ebpf.AttachType, attached []ebpf.ProgramID) error {
	options := link.TCXOptions{Interface: int(device), Program: program, Attach: hook, Anchor: link.Head()}
	if leader, err := n.leader(attached); err != nil {
		return err
	} else if leader != 0 {
		options.Anchor = link.AfterProgramByID(leader)
	}
	l, err := link.AttachTCX(options)
	if err != nil {
		return err
	}
	defer l.Close()
	return pinOver(l, path)
}
