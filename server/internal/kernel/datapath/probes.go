package datapath

import (
	"encoding/binary"
	"fmt"
)

// NoteShutWindow tells the gate that a socket's client has acknowledged up to seq, and will
// take no more. The gate learns that from the client, unless the client told another gateway. See bpf/handoff/probes.h.
func (g *Gate) NoteShutWindow(fd int, seq uint32) error {
	if err := g.objects.ShutWindows.Put(int32(fd), binary.BigEndian.AppendUint32(nil, seq)); err != nil {
		return fmt.Errorf("note a shut window: %w", err)
	}
	return nil
}
