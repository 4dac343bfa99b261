package steering

import "time"

// An Opening is an unfinished handshake, apart from any kernel.
type Opening struct {
	Flow Flow
	Terms
}

// Terms are all that a SYN and its SYN-ACK settle. A gate stores them as they are, so a change means a new version.Maps.
type Terms struct {
	Sent     time.Duration // when the SYN-ACK was, on CLOCK_MONOTONIC
	Seq, Ack uint32        // of the first byte to be sent, and of the first to be received
	Clock    uint32        // the SYN-ACK's timestamp

	Window, ClientWindow, ClientMSS uint16
	Scale, ClientScale              uint8
	SACK, Timestamps                bool

	// Doubtful says that another socket may have answered the same client, which may have been served there, and left.
	Doubtful bool
	_        byte
}

// An OpeningKey names an Opening by what its client will acknowledge. A flow has several if several gateways have answered it.
type OpeningKey struct {
	Flow Flow
	Seq  uint32
}

// Key names o.
func (o Opening) Key() OpeningKey { return OpeningKey{o.Flow, o.Seq} }
