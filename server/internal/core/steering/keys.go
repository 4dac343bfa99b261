package steering

// Keys sign the signals between kernels, and seal the tunnel. A node signs with Send, and believes either. A fleet of 0.2.0 has
// keys of zero, which stand for the layout's hash key and a tunnel that is not sealed. So its first change is also one of format.
//
// A change takes three steps, and nodes that are one step apart understand each other:
//
//	{old, old} ─> {old, new} ─> {new, old} ─> {new, new}
type Keys struct {
	Serial      int64 // higher at each step
	Send, Other [16]byte
	Sent        bool `json:",omitempty"` // Other is the old key, and not the new one
}

// FirstKeys are a new fleet's.
func (l Layout) FirstKeys() Keys { return Keys{Serial: 1, Send: l.HashKey, Other: l.HashKey} }

// Settled reports whether no change is under way.
func (k Keys) Settled() bool { return k.Send == k.Other }

// Next returns the step after k. It uses fresh only to begin a change. The time keeps serials rising though the store has lost a step.
func (k Keys) Next(fresh [16]byte, now int64) Keys {
	next := Keys{Serial: max(k.Serial+1, now), Send: k.Send, Other: k.Send}
	if k.Settled() {
		next.Other = fresh
	} else if !k.Sent {
		next.Send, next.Sent = k.Other, true
	}
	return next
}
