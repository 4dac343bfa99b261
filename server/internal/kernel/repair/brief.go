package repair

// Brief returns as much of a snapshot as [Host.Activate] cannot do without, which is
// small. Activation then leaves an overdue flight to TCP's timers. It will not do for Restore.
func (s *Snapshot) Brief() *Snapshot {
	brief := *s
	unsent := count(int(s.Send.Flight) < len(s.Send.Data)) // one byte says that there is something to push
	brief.Send.Data, brief.Send.Flight, brief.Send.Overdue = make([]byte, unsent), 0, false
	brief.Receive.Data, brief.Receive.Urgent = nil, nil
	return &brief
}
