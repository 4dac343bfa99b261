package wire

import "github.com/tidewater/relay/server/internal/core/fleet"

// EncodeOrders is the inverse of [DecodeOrders].
func EncodeOrders(o fleet.Orders) *Parties {
	return &Parties{Names: each(o, func(p fleet.Party) string { return string(p) })}
}

// DecodeOrders keeps the parties of newer versions, whose orders only an operator can then lift.
func DecodeOrders(p *Parties) fleet.Orders {
	return each(p.GetNames(), func(name string) fleet.Party { return fleet.Party(name) })
}
