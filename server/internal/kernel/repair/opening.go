package repair

import (
	"cmp"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// Opened returns the snapshot of the socket that a listener would make of a handshake, at now on CLOCK_MONOTONIC.
// If the listener's settings are nil, it has Linux's.
func Opened(o steering.Opening, now time.Duration, listener *Inherited) *Snapshot {
	const defaultMSS = 536 // RFC 9293
	listener = cmp.Or(listener, &Inherited{sendBuffer: 16 << 10, receiveBuffer: 128 << 10, congestionControl: "cubic"})
	return &Snapshot{
		Local: o.Flow.Service, Remote: o.Flow.Client, State: Established,
		Negotiated: Negotiated{
			Mss: max(uint32(cmp.Or(o.ClientMSS, defaultMSS)), minMSS), Sack: o.SACK, Timestamps: o.Timestamps,
			SendScale: min(uint32(o.ClientScale), maxScale), ReceiveScale: uint32(o.Scale),
		},
		Send: Sender{
			Seq: o.Seq, Window: uint32(o.ClientWindow), MaxWindow: uint32(o.ClientWindow), WindowSeq: o.Ack - 1, Buffer: listener.sendBuffer,
		},
		Receive: Receiver{Seq: o.Ack, Window: uint32(o.Window), WindowStart: o.Ack, Buffer: listener.receiveBuffer},
		Path:    Path{CongestionControl: listener.congestionControl},
		Clock:   clockOf(o, now),
		Options: listener.options(domainOf(o.Flow.Service.Addr())),
	}
}

// clockOf counts milliseconds, and is never behind the SYN-ACK.
func clockOf(o steering.Opening, now time.Duration) uint32 { return advance(o.Clock&^1, now-o.Sent) }

// Prompt sends a handshake's client a keepalive. One that has the SYN-ACK acknowledges it again, and one that has not ignores this.
func (h *Host) Prompt(o steering.Opening, now time.Duration) {
	h.sendHint(segment{
		from: o.Flow.Service, to: o.Flow.Client, seq: o.Seq - 1, ack: o.Ack, flags: flagACK,
		window: uint16((uint32(o.Window) + 1<<o.Scale - 1) >> o.Scale), timestamped: o.Timestamps, clock: clockOf(o, now),
	})
}
