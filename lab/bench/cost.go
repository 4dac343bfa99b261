package bench

import (
	"slices"
	"strings"

	"github.com/tidewater/relay/server/lab/bench/meter"
)

// A Cost is CPU time, in microseconds.
type Cost struct {
	Delivery       float64 `json:"delivery_us"` // on the gateways, in the control
	ClientDelivery float64 `json:"client_delivery_us"`
	Floor          float64 `json:"floor_us,omitempty"` // the least that a delivery can cost a gateway
	// Move is for each connection that moved, by program. It is known only in
	// steady traffic, where the control's rate can be taken off.
	Move map[string]float64 `json:"move_us,omitempty"`
}

func (r *Report) priceDelivery() {
	each := 1e6 * r.Control.Seconds / float64(max(r.Control.Achieved.Deliveries, 1))
	r.Cost = Cost{Delivery: each * r.ControlUsage.Sum(sourceRole, "gateway"), ClientDelivery: each * r.ControlUsage.Sum("load")}
}

// priceMove takes what was used while the operation ran.
func (r *Report) priceMove(operating meter.Usage) {
	r.Cost.Move = map[string]float64{}
	for label, cores := range operating.Cores {
		if role, _, _ := strings.Cut(label, "/"); slices.Contains(fleetRoles, role) {
			r.Cost.Move[label] = 1e6 * (cores - r.ControlUsage.Cores[label]) * r.Outcome.Seconds / float64(max(r.Outcome.Reported.Moved, 1))
		}
	}
}

// WholeMove is that of all programs.
func (c Cost) WholeMove() (sum float64) {
	for _, part := range c.Move {
		sum += part
	}
	return sum
}
