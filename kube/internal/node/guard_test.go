package node

import (
	"testing"
	"testing/synctest"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/fake"
)

func TestAGuardThatComesAfterACordonWaitsForTheUncordon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, onDuty := Pod{API: fake.NewSimpleClientset(), Node: "n1"}, make(chan bool, 1)
		go func() { p.awaitUncordon(t.Context()); onDuty <- true }()
		expect := func(want int, when string, err error) {
			if time.Sleep(time.Minute); err != nil || len(onDuty) != want {
				t.Fatalf("%s, %d guards are on duty: %v", when, len(onDuty), err)
			}
		}
		expect(0, "with no answer", nil)
		node, err := p.API.CoreV1().Nodes().Create(t.Context(), &core.Node{ObjectMeta: meta.ObjectMeta{Name: "n1"}, Spec: core.NodeSpec{Unschedulable: true}}, meta.CreateOptions{})
		expect(0, "under a cordon", err)
		node.Spec.Unschedulable = false
		_, err = p.API.CoreV1().Nodes().Update(t.Context(), node, meta.UpdateOptions{})
		expect(1, "after the uncordon", err)
	})
}

func TestAGuardIsOnDutyOnlyWhileItKnowsThatItHasNotBeenEvicted(t *testing.T) {
	p := Pod{API: fake.NewSimpleClientset(), Namespace: "relay", Name: "guard"}
	expect := func(want bool, when string, err error) {
		if err != nil || p.isOnDuty(t.Context()) != want {
			t.Fatalf("%s, it should be on duty: %t (%v)", when, want, err)
		}
	}
	expect(false, "with no answer", nil)
	pod, err := p.API.CoreV1().Pods(p.Namespace).Create(t.Context(), &core.Pod{ObjectMeta: meta.ObjectMeta{Name: p.Name}}, meta.CreateOptions{})
	expect(true, "while it runs", err)
	pod.DeletionTimestamp = new(meta.Now())
	_, err = p.API.CoreV1().Pods(p.Namespace).Update(t.Context(), pod, meta.UpdateOptions{})
	expect(false, "after its eviction", err)
}
