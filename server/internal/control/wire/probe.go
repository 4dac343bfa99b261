package wire

import (
	"math"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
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

// DecodeFitness takes an agent that is too old to say for fit, with room enough, if it has any worker.
func DecodeFitness(s *GatewayStatus) handoff.Fitness {
	f := s.GetFitness()
	if f == nil && s.GetListeners() == 0 {
		return handoff.Fitness{Trouble: reason.NoWorker.Because("it has no worker")}
	} else if f == nil {
		return handoff.Fitness{Room: math.MaxInt32}
	}
	return handoff.Fitness{
		Trouble: DecodeReason(f.Trouble), Unfit: f.Unfit, Checking: f.Checking,
		Room: int(min(f.Room, math.MaxInt32)), Unserved: int(min(f.Unserved, math.MaxUint16)),
	}
}
