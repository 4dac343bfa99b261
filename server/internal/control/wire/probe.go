package wire

import (
	"math"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

// EncodeProbe is the inverse of [DecodeProbe].
func EncodeProbe(services []handoff.Demand) *ProbeRequest {
	workers, open := encodeServices(services)
	return &ProbeRequest{Services: workers, OpenPorts: open}
}

func encodeServices(services []handoff.Demand) (workers []*Demand, openPorts []uint32) {
	for _, d := range services {
		if d.Open {
			openPorts = append(openPorts, uint32(d.Port))
		} else {
			workers = append(workers, encodeDemand(d))
		}
	}
	return workers, openPorts
}

func (d *decoder) services(workers []*Demand, openPorts []uint32) []handoff.Demand {
	services := each(workers, d.demand)
	for _, port := range openPorts {
		open := d.demand(&Demand{Port: port})
		open.Open = true
		services = append(services, open)
	}
	return services
}

// DecodeProbe checks and decodes the services that a source asks about.
func DecodeProbe(r *ProbeRequest) ([]handoff.Demand, error) {
	d := &decoder{}
	services := d.services(r.GetServices(), r.GetOpenPorts())
	return services, d.result("probe")
}

// EncodeFitness is the inverse of [DecodeFitness].
func EncodeFitness(f handoff.Fitness) *Fitness {
	return &Fitness{Trouble: EncodeReason(f.Trouble), Unfit: f.Unfit, Room: uint32(min(f.Room, math.MaxInt32)), Checking: f.Checking, Unserved: uint32(f.Unserved), NoBackend: f.NoBackend}
}

// DecodeFitness reads the answer to a probe.
func DecodeFitness(s *GatewayStatus) handoff.Fitness {
	f := s.GetFitness()
	return handoff.Fitness{
		Trouble: DecodeReason(f.GetTrouble()), Unfit: f.GetUnfit(), Checking: f.GetChecking(), NoBackend: f.GetNoBackend(),
		Room: int(min(f.GetRoom(), math.MaxInt32)), Unserved: int(min(f.GetUnserved(), math.MaxUint16)),
	}
}
