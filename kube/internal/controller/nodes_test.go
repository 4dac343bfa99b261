package controller

import (
	"context"
	"errors"
	"testing"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/kube/internal/names"
)

func TestACordonAloneDrainsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.editNode("n1", func(n *core.Node) { n.Spec.Unschedulable = true })
		w.settle()
	})
}

func TestAnEvictionEndsOnlyOnceTheNodeIsDrained(t *testing.T) {
	inWorld(t, func(w *world) {
		mended := make(chan struct{})
		w.relay.drain = func(context.Context) error {
			select {
			case <-mended:
				return nil
			default:
				return errors.New("no gateway can take them")
			}
		}
		w.evict("n1")
		w.settle("drain n1")
		w.expectHeld("guard-n1", true)
		w.expectEvent("RelayDrainFailed no gateway can take them")
		close(mended)
		w.settle("drain n1")
		w.expectHeld("guard-n1", false)
		w.expectMember("n1", true)
	})
}

func TestADrainWaitsForTheGuardThatCouldUndoIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.editPod("guard-n1", deleted)
		w.settle()
		w.expectHeld("guard-n1", true)
		w.editPod("guard-n1", ended)
		w.settle("drain n1")
	})
}

func TestAnEvictionWaitsForTheStore(t *testing.T) {
	for _, away := range []error{store.ErrUnreachable, store.ErrNoFleet} {
		inWorld(t, func(w *world) {
			w.relay.away = away
			w.evict("n1")
			w.settle()
			w.expectHeld("guard-n1", true)
			w.expectEvent(away.Error())
		})
	}
}

func TestADrainThatCutClientsOffIsNotRepeated(t *testing.T) {
	inWorld(t, func(w *world) {
		w.relay.drain = func(context.Context) error { return reason.CutOff.Because("3 clients were cut off") }
		w.evict("n1")
		w.settle("drain n1")
		w.settle()
		w.expectHeld("guard-n1", true)

		w.editNode("n1", func(n *core.Node) { n.Spec.Unschedulable = false })
		w.addGuard("next", "n1")
		w.settle()
		w.expectHeld("guard-n1", true)
	})
}

// The "kubectl drain" that waits for the guard would exit 0 if that went, and its script would power the node off.
func TestAnUncordonStopsTheDrainAndOnlyALaterDrainEndsItsEviction(t *testing.T) {
	inWorld(t, func(w *world) {
		w.relay.drain = func(ctx context.Context) error {
			<-ctx.Done()
			w.relay.note("stopped")
			return ctx.Err()
		}
		w.evict("n1")
		w.settle("drain n1")
		w.editNode("n1", func(n *core.Node) { n.Spec.Unschedulable = false })
		w.addGuard("next", "n1")
		w.settle("stopped")
		w.expectHeld("guard-n1", true)

		w.relay.drain = nil
		w.editNode("n1", func(n *core.Node) { n.Spec.Unschedulable = true })
		w.editPod("next", deleted)
		w.editPod("next", ended)
		w.settle("drain n1")
		w.expectHeld("guard-n1", false)
		w.expectHeld("next", false)
	})
}

func TestAnEvictionThatTheControllerMissedOutlastsAnUncordon(t *testing.T) {
	inWorld(t, func(w *world) {
		w.editPod("guard-n1", func(p *core.Pod) {
			deleted(p)
			p.Status.Conditions = []core.PodCondition{{Type: core.DisruptionTarget, Status: core.ConditionTrue, Reason: "EvictionByEvictionAPI"}}
		})
		w.addGuard("next", "n1")
		w.settle()
		w.expectHeld("guard-n1", true)
	})
}

// The scheduler may bind a guard just after a cordon, and "kubectl drain" does not wait for that one.
func TestAGuardThatSlipsInDuringADrainKeepsTheEvictionOpen(t *testing.T) {
	inWorld(t, func(w *world) {
		w.relay.drain = func(context.Context) error {
			w.addGuard("next", "n1")
			return nil
		}
		w.evict("n1")
		w.settle("drain n1")
		w.expectHeld("guard-n1", true)
	})
}

func TestAGuardsRolloutDrainsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.settle()
		was := w.look().guardSets
		template := w.look().guardTemplate
		template.Template.Spec.Containers = []core.Container{{Image: "next"}}
		_, err := w.api.CoreV1().PodTemplates(namespace).Update(w.Context(), template, meta.UpdateOptions{})
		w.must(err)
		w.addGuard("next", "n1")
		w.editPod("guard-n1", deleted)
		w.settle()
		w.expectHeld("guard-n1", false)
		sets := w.look().guardSets
		if len(was) != 2 || len(sets) != 2 || len(sets[0].Spec.Template.Spec.Containers) != 1 || sets[0].Spec.Template.Finalizers[0] != names.Finalizer {
			t.Errorf("the guards' Deployments were %v, and are %v", was, sets)
		}
	})
}

func TestANodeThatIsOffIsReleasedOnlyOnceItIsDead(t *testing.T) {
	inWorld(t, func(w *world) {
		w.relay.drain = func(context.Context) error { return errors.New("its agent does not answer") }
		w.editNode("n1", func(n *core.Node) {
			n.Status.Conditions = []core.NodeCondition{{Type: core.NodeReady, Status: core.ConditionUnknown}}
		})
		w.editPod("guard-n1", deleted)
		w.settle("drain n1")
		w.expectHeld("guard-n1", true)
		w.relay.change("n1", func(g *fleet.Gateway) { g.Life = fleet.Dead })
		w.settle()
		w.expectHeld("guard-n1", false)

		// It boots while it is still cordoned, so no eviction would wait for it.
		w.relay.change("n1", func(g *fleet.Gateway) { g.Life = fleet.Alive })
		w.settle("drain n1")
	})
}

func TestANodeThatNeverJoinedIsReleasedAndCannotJoinLater(t *testing.T) {
	inWorld(t, func(w *world) {
		w.addNode("n3", "10.0.0.3", names.Edge, names.Member)
		w.addGuard("guard-n3", "n3")
		w.evict("n3")
		w.settle()
		w.expectHeld("guard-n3", false)
		w.expectMember("n3", false)
	})
}

func TestANodeIsAdmittedOnceItHasAGuardAndNoBackend(t *testing.T) {
	inWorld(t, func(w *world) {
		w.addNode("n3", "10.0.0.3", names.Edge)
		w.addGuard("pending", "")
		w.editPod("pending", func(p *core.Pod) {
			p.Labels[names.GuardOf], p.Status.Conditions = "uid-n3", []core.PodCondition{{Type: core.PodScheduled, Status: core.ConditionFalse, Message: "a taint"}}
		})
		w.settle()
		w.expectMember("n3", false)
		w.expectEvent("guard.tolerations: a taint")
		w.addService("web", "n3")
		w.addGuard("guard-n3", "n3")
		w.settle()
		w.expectMember("n3", false)
		w.expectEvent("it runs a backend of ns/web")
		w.must(w.api.DiscoveryV1().EndpointSlices("ns").Delete(w.Context(), "web", meta.DeleteOptions{}))
		w.settle()
		w.expectMember("n3", true)
	})
}

func TestACordonedNodeIsNotAdmitted(t *testing.T) {
	inWorld(t, func(w *world) {
		w.addNode("n3", "10.0.0.3", names.Edge)
		w.addGuard("guard-n3", "n3")
		for _, cordoned := range []bool{true, false} {
			w.editNode("n3", func(n *core.Node) { n.Spec.Unschedulable = cordoned })
			w.settle()
			w.expectMember("n3", !cordoned)
		}
	})
}

func TestThePodsThatAShutdownRefusedAreDeletedOnceTheNodeIsBack(t *testing.T) {
	inWorld(t, func(w *world) {
		for name, node := range map[string]string{"refused-n1": "n1", "next-n1": "n1", "refused-n2": "n2"} {
			w.addGuard(name, node)
			w.editPod(name, func(p *core.Pod) {
				if p.Labels[names.Component] = names.EdgePod; name != "next-n1" {
					p.Status = core.PodStatus{Phase: core.PodFailed}
				}
			})
		}
		w.settle()
		if left := w.look().podsOf(names.EdgePod); len(left) != 2 || left[0].Name == "refused-n1" || left[1].Name == "refused-n1" {
			t.Errorf("these are left: %v", left)
		}
	})
}

func TestANodeThatLosesItsLabelKeepsItsDaemonsUntilItIsDrained(t *testing.T) {
	inWorld(t, func(w *world) {
		drained := make(chan struct{})
		w.relay.drain = func(context.Context) error { <-drained; return nil }
		w.settle()
		w.editNode("n1", func(n *core.Node) { delete(n.Labels, names.Edge) })
		w.settle()
		if sets := w.look().guardSets; len(sets) != 1 {
			t.Fatalf("%d nodes have a guard's Deployment", len(sets))
		}
		w.evict("n1")
		w.settle("drain n1")
		w.expectMember("n1", true)
		close(drained)
		w.settle("remove n1 at 10.0.0.1")
		w.expectMember("n1", false)
	})
}

func TestADeletedNodeIsDrainedAndRemovedBeforeItsAddressIsUsedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		drained := make(chan struct{})
		w.relay.drain = func(context.Context) error { <-drained; return nil }
		w.must(w.api.CoreV1().Nodes().Delete(w.Context(), "n1", meta.DeleteOptions{}))
		w.editPod("guard-n1", deleted)
		w.addNode("n3", "10.0.0.1", names.Edge)
		w.addGuard("guard-n3", "n3")
		w.settle("drain n1")
		w.expectHeld("guard-n1", false)
		w.expectMember("n3", false)
		close(drained)
		w.settle("remove n1 at 10.0.0.1")
		w.expectMember("n3", true)
	})
}

func TestANodeThatIsDeletedAsItLosesPowerIsNotWaitedFor(t *testing.T) {
	inWorld(t, func(w *world) {
		w.relay.drain = func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
		w.must(w.api.CoreV1().Nodes().Delete(w.Context(), "n1", meta.DeleteOptions{}))
		w.settle("drain n1")
		w.relay.change("n1", func(g *fleet.Gateway) { g.Life = fleet.Dead })
		w.settle()
		w.relay.again(errors.New("its agent does not answer"))
		w.settle("remove n1 at 10.0.0.1")
	})
}

func TestANodeWithANewAddressIsRemovedAtTheOld(t *testing.T) {
	inWorld(t, func(w *world) {
		w.editNode("n1", func(n *core.Node) { n.Status.Addresses = nil })
		w.settle()
		w.relay.change("n1", func(g *fleet.Gateway) { g.Mode = fleet.Drained })
		w.editNode("n1", func(n *core.Node) {
			n.Status.Addresses = []core.NodeAddress{{Type: core.NodeInternalIP, Address: "10.0.0.21"}}
		})
		w.settle("remove n1 at 10.0.0.1")
	})
}

func TestTheFleetIsCreatedOnceWithAgentsThatRun(t *testing.T) {
	inWorld(t, func(w *world) {
		w.relay.members = fleet.Members{}
		w.must(w.api.CoreV1().ConfigMaps(namespace).Delete(w.Context(), names.FleetConfigMap, meta.DeleteOptions{}))
		pod := &core.Pod{ObjectMeta: own("node-n2"), Spec: core.PodSpec{NodeName: "n2"}}
		pod.Labels = map[string]string{names.Component: names.NodePod}
		w.put(pod)
		w.settle()
		w.editPod(pod.Name, func(p *core.Pod) {
			p.Status.ContainerStatuses = []core.ContainerStatus{{Name: "agent", State: core.ContainerState{Running: new(core.ContainerStateRunning)}}}
		})
		w.settle("found with n2")
		w.settle() // though the store is empty
	})
}

func TestTheKeyIsSeenToOnceNoRemovalIsRunning(t *testing.T) {
	inWorld(t, func(w *world) {
		drained := make(chan struct{})
		w.relay.drain = func(context.Context) error { <-drained; return nil }
		w.must(w.api.CoreV1().Nodes().Delete(w.Context(), "n1", meta.DeleteOptions{}))
		w.settle("drain n1")
		w.must(w.finishRemovals(w.Context()))
		close(drained)
		w.settle("remove n1 at 10.0.0.1")
		w.must(w.finishRemovals(w.Context()))
		w.settle("finish the removals")
	})
}
