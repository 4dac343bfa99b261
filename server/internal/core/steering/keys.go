package steering

// Keys sign the signals between kernels. A node signs with Send, and believes either. A key of zero stands for the layout's hash key.
// One that was made for it also seals the tunnel, so the change to such a key is one of format too.
//
// A change takes three steps, and nodes that are one step apart understand each other:
//
//	{old, old} ─> {old, new} ─> {new, old} ─> {new, new}
type Keys struct {
	Serial      int64 // higher at each step
	Send, Other [16]byte
	Sent        bool `json:",omitempty"` // Other is the old key, and not the new one
	SendSeals   bool `json:",omitempty"`
	OtherSeals  bool `json:",omitempty"`
}

// FirstKeys are a new fleet's.
func (l Layout) FirstKeys() Keys {
	return Keys{Serial: 1, Send: l.HashKey, Other: l.HashKey, SendSeals: true, OtherSeals: true}
}

// AcceptSealed reports whether sealed packets may come.
func (k Keys) AcceptSealed() bool { return k.SendSeals || k.OtherSeals }

// Settled reports whether no change is under way.
func (k Keys) Settled() bool { return k.Send == k.Other }

// Next returns the step after k. It uses fresh and seals only to begin a change. The time keeps serials rising though the store has lost a step.
func (k Keys) Next(fresh [16]byte, seals bool, now int64) Keys {
	next := Keys{Serial: max(k.Serial+1, now), Send: k.Send, Other: k.Send, SendSeals: k.SendSeals, OtherSeals: k.SendSeals}
	if k.Settled() {
		next.Other, next.OtherSeals = fresh, seals
	} else if !k.Sent {
		next.Send, next.SendSeals, next.Sent = k.Other, k.OtherSeals, true
	}
	return next
}
