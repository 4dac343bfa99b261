package wire

import (
	"math"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

// EncodeProbe is the inverse of [DecodeProbe].
func EncodeProbe(services []handoff.Demand) *ProbeRequest {
	return &ProbeRequest{Services: each(services, encodeDemand)}
}

// DecodeProbe checks and decodes the services that a source asks about.
func DecodeProbe(r *ProbeRequest) ([]handoff.Demand, error) {
	d := &decoder{}
	services := each(r.GetServices(), d.demand)
	return services, d.result("probe")
}

// EncodeFitness is the inverse of [DecodeFitness].
func EncodeFitness(f handoff.Fitness) *Fitness {
	return &Fitness{Trouble: EncodeReason(f.Trouble), Unfit: f.Unfit, Room: uint32(min(f.Room, math.MaxInt32)), Checking: f.Checking, Unserved: uint32(f.Unserved)}
}

// DecodeFitness reads the answer to a probe.
func DecodeFitness(s *GatewayStatus) handoff.Fitness {
	f := s.GetFitness()
	return handoff.Fitness{
		Trouble: DecodeReason(f.GetTrouble()), Unfit: f.GetUnfit(), Checking: f.GetChecking(),
		Room: int(min(f.GetRoom(), math.MaxInt32)), Unserved: int(min(f.GetUnserved(), math.MaxUint16)),
	}
}
