package fleet

// A Roll is the record of a roll that has not ended.
type Roll struct {
	Hook     string
	Gateways []string        // and fronts
	Turns    map[string]Turn `json:"-"` // of those that have begun one
	// AfterLoss says that it follows a roll whose record was lost, and which may have left hosts out.
	AfterLoss bool `json:",omitempty"`
}

// A Turn is how far one gateway has come in a roll.
type Turn struct {
	Step        Step
	Front       bool     `json:",omitempty"` // it is a front
	OnlyFront   bool     `json:",omitempty"` // and no gateway
	Targets     []string `json:",omitempty"` // of its drain
	Ports       []uint16 `json:",omitempty"` // that it served before, and so must serve after
	Incarnation uint64   `json:",omitempty"` // when its hook began
	Boot        string   `json:",omitempty"` // the last that its daemon reported before that
	Reached     string   `json:",omitempty"` // the last boot that its hook can have reached, if that is known
	Ordered     bool     `json:",omitempty"` // an operator had drained it too, which a new disk would not know
	CutShort    string   `json:",omitempty"` // the boot in which a hook was not seen to end, and so may still be running there
	MayReboot   bool     `json:",omitempty"` // its hook may have come after a reboot, so a new boot may yet be followed by another
}

// A Step is a part of a Turn.
type Step string

// The steps, in order.
const (
	Emptying  Step = "draining"
	Patching  Step = "patching"  // its hook has begun, and has not been seen to succeed
	Returning Step = "returning" // it has yet to be found healthy, and undrained
	Patched   Step = "patched"
)

// Out returns the gateways whose turns have begun and not ended.
func (r Roll) Out() map[string]Step {
	out := map[string]Step{}
	for name, t := range r.Turns {
		if t.Step != Patched {
			out[name] = t.Step
		}
	}
	return out
}
