package repair

import "google.golang.org/protobuf/proto"

// Brief returns as much of a snapshot as [Host.Activate] cannot do without, which is
// small. Activation then leaves an overdue flight to TCP's timers. It will not do for Restore.
func (s *Snapshot) Brief() *Snapshot {
	brief := proto.CloneOf(s)
	if send := brief.Send; send != nil {
		unsent := count(int(send.Flight) < len(send.Data)) // one byte says that there is something to push
		send.Data, send.Flight, send.Overdue = make([]byte, unsent), 0, false
	}
	if receive := brief.Receive; receive != nil {
		receive.Data, receive.Urgent = nil, nil
	}
	return brief
}
