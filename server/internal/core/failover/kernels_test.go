package failover_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// kernels are those of the second front and of every gateway. Only gw2's sees gw1's clients.
type kernels struct {
	heard, proof, hearsay time.Duration
	deaf, refuses         bool
}

// withKernels returns a site whose gw1 has just gone silent.
func withKernels(t *testing.T) (*site, *kernels) {
	s, k := newSite(t), &kernels{heard: failover.LongAgo, proof: failover.LongAgo, hearsay: failover.LongAgo}
	s.Fronts, s.kernels = []fleet.Front{{Name: "0", Addr: gw(100).Addr}, {Name: "1", Addr: gw(101).Addr}}, k.reply
	s.after(time.Second, "alive")
	s.off = []int{1}
	return s, k
}

func (k *kernels) reply(h failover.Hearing) (r failover.Replies) {
	for _, e := range h.Errands {
		if !k.deaf {
			k.refuses = k.refuses || e.Refuse
			r.Wards = append(r.Wards, failover.WardsReply{Front: e.Front.Addr, Gateway: e.Gateway, Heard: k.heard, Refuses: k.refuses})
		}
	}
	for _, q := range h.Questions {
		reply := failover.GatesReply{Question: q, Proof: failover.LongAgo, Hearsay: failover.LongAgo}
		if q.Gate == gw(2).Addr && (q.About == gw(1).Addr || !q.About.IsValid()) {
			reply.Proof, reply.Hearsay = k.proof, k.hearsay
		}
		r.Gates = append(r.Gates, reply)
	}
	return r
}

func TestADeathDoesNotWaitForAFrontsDaemon(t *testing.T) {
	s, k := withKernels(t)
	s.fronts[1].absent = true
	if s.after(grace, "unheard"); k.refuses {
		t.Error("it was refused within its grace period")
	}
	s.after(time.Second, "dying")
	s.after(failover.LeaseOver+failover.Round, "dead")
}

func TestADeathDoesNotWaitForAFrontsDaemonThatKeepsRestarting(t *testing.T) {
	s, _ := withKernels(t)
	for range 8 {
		s.fronts[1].Detector = waiting(grace)
		s.run(2 * time.Second)
	}
	s.after(0, "dead")
}

func TestAGatewayThatOnlyAWardHearsLives(t *testing.T) {
	s, k := withKernels(t)
	s.fronts[1].absent, k.heard = true, 0
	s.after(time.Hour, "unheard")
	k.heard = failover.LongAgo
	s.after(grace-time.Second, "unheard")
	s.after(2*time.Second, "dying")
}

func TestADeathWaitsForALeaseFromWhenAWardRefuses(t *testing.T) {
	s, k := withKernels(t)
	s.fronts[1].absent = true
	s.after(grace/2, "unheard")
	k.deaf = true
	s.after(time.Hour, "unheard")
	s.Gateways[0].Life = fleet.Dying
	s.after(time.Hour, "dying")
	k.deaf = false
	s.after(failover.Round+failover.LeaseOver, "dying")
	s.after(2*failover.Round, "dead")
}

// succeed has others take gw1's buckets, and then lose their agents.
func (s *site) succeed(away ...string) {
	s.buckets = 1
	s.after(leastUnheard, "unheard")
	s.buckets, s.away = 0, away
}

func TestASuccessorsGateSpeaksWithoutItsAgent(t *testing.T) {
	for _, away := range [][]string{{"gw2"}, {"gw2", "gw3", "gw4"}} {
		s, k := withKernels(t)
		s.succeed(away...)
		k.proof = 0
		s.after(time.Hour, "unheard")
		k.proof = failover.LongAgo
		s.after(grace-time.Second, "unheard")
		s.after(2*time.Second, "dying")
	}
}

func TestAGatesHearsayPutsADeathOffOnce(t *testing.T) {
	s, k := withKernels(t)
	s.succeed("gw2")
	k.hearsay = 0
	s.after(2*grace-leastUnheard, "unheard")
	s.after(time.Second, "dying")
}

func TestSuccessorsWithoutAgentsMakeNoDeathLate(t *testing.T) {
	s, _ := withKernels(t)
	s.succeed("gw2", "gw3", "gw4")
	s.after(grace-leastUnheard+time.Second, "dying")
}

func TestAWitnessWhoseAgentKeepsCrashingDoesNotPutADeathOffForEver(t *testing.T) {
	s, _ := withKernels(t)
	s.sight("gw2", grace)
	for range 4 {
		s.away = []string{"gw2"}
		s.run(time.Second)
		s.away = nil
		s.run(grace / 4)
	}
	s.after(0, "dead")
}
