package fanout

const (
	historyBytes = 32 << 20
	// messageOverhead is roughly what a message costs besides its line.
	messageOverhead = 80
)

// A history is the latest messages, with none missing.
type history struct {
	head     uint64 // the latest
	messages []*message
	bytes    int
}

func (h *history) add(m *message) {
	h.head = m.seq
	h.messages = append(h.messages, m)
	h.bytes += len(m.line) + messageOverhead
	for h.bytes > historyBytes {
		h.bytes -= len(h.messages[0].line) + messageOverhead
		h.messages[0] = nil
		h.messages = h.messages[1:]
	}
}

// after returns the messages that follow seq, if it has them all. The slice is
// valid until the next add.
func (h *history) after(seq uint64) (messages []*message, ok bool) {
	missed := h.head - min(seq, h.head)
	if missed > uint64(len(h.messages)) {
		return nil, false
	}
	return h.messages[len(h.messages)-int(missed):], true
}
