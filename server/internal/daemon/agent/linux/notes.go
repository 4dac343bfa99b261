package linux

import (
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// A socket that ends after its dump has no addresses left to be destroyed by. If its agent then
// dies between the commit and the discard, the next must still not let its input be read here too.
// So the gate's notes also name the handoffs that were found committed, and the sockets that they left behind.

// noteKey is no socket's cookie. With cookie zero it stands for the handoff itself.
func noteKey(id handoff.ID, cookie uint64) uint64 {
	const scatter = 0x9e3779b97f4a7c15 // IDs and cookies both come in runs
	return uint64(id) + cookie*scatter | 1<<63
}

func (d linuxDescriptors) NoteGivenUp(cookie uint64) error {
	return d.gate.NoteDestroyed(cookie)
}

func (d linuxDescriptors) NoteCommitted(id handoff.ID) error {
	return d.gate.NoteDestroyed(noteKey(id, 0))
}

func (d linuxDescriptors) NoteLeftBehind(id handoff.ID, cookie uint64) error {
	return d.gate.NoteDestroyed(noteKey(id, cookie))
}

func (d linuxDescriptors) GivenUp(fd int, id handoff.ID) bool {
	cookie, _ := d.Cookie(fd) // zero is no socket's
	noted := d.gate.WasDestroyed
	destroyed, committed := noted(cookie), noted(noteKey(id, 0)) && !noted(noteKey(id, cookie))
	dumped := repair.Frozen(fd) || d.peeks.Marked(fd, uint64(id))
	// The marks go if the gate's pins are removed, and both notes are then made again.
	return repair.Discarded(fd) || destroyed && committed || dumped && (destroyed || committed && hasEnded(fd))
}

func hasEnded(fd int) bool {
	fds := []unix.PollFd{{Fd: int32(fd)}}
	for {
		if _, err := unix.Poll(fds, 0); err != unix.EINTR {
			return fds[0].Revents&unix.POLLHUP != 0
		}
	}
}
