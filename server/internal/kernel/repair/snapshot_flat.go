package repair

import (
	"fmt"

	"github.com/tidewater/relay/server/internal/core/flat"
)

// Append appends s in the form in which it travels, from version 4 of the wire protocol.
func (s *Snapshot) Append(buf []byte) []byte {
	c := flat.Writer(buf)
	s.code(&c)
	return c.Written()
}

// Decode fills an empty Snapshot from what Append made. Its queues and options are parts of data.
func (s *Snapshot) Decode(data []byte) error {
	c := flat.Reader(data)
	s.code(&c)
	if err := c.End(); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

func (s *Snapshot) code(c *flat.Coder) {
	n, send, receive, path := &s.Negotiated, &s.Send, &s.Receive, &s.Path
	c.AddrPort(&s.Local)
	c.AddrPort(&s.Remote)
	c.Uint8s((*uint8)(&s.State))
	c.Bools(&s.Ended, &s.TimeWait, &n.Sack, &n.Timestamps, &send.FinSent, &send.Overdue, &receive.AckOwed, &path.PastSlowStart)
	c.Uint32s(&s.Clock, &n.Mss, &n.SendScale, &n.ReceiveScale)
	c.Uint32s(&send.Seq, &send.Flight, &send.Window, &send.MaxWindow, &send.WindowSeq, &send.Buffer)
	c.Uint32s(&receive.Seq, &receive.Window, &receive.WindowStart, &receive.WindowClamp, &receive.Buffer)
	c.Uint32s(&path.RttMicros, &path.MinRttMicros, &path.CongestionWindow, &path.Mtu)
	c.Uint64(&path.Bandwidth)
	c.String(&path.CongestionControl)
	c.Bytes(&send.Data)
	c.Bytes(&receive.Data)

	urgent := receive.Urgent != nil
	if c.Bools(&urgent); urgent {
		if c.Reading() {
			receive.Urgent = &Urgent{}
		}
		c.Uint32s(&receive.Urgent.Offset, &receive.Urgent.Value)
	}
	flat.Length(c, &s.Options)
	for i := range s.Options {
		o := &s.Options[i]
		c.Uint8s(&o.Level, &o.Name)
		c.Bytes(&o.Value)
	}
}
