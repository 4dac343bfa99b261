package controller

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	apimeta "k8s.io/apimachinery/pkg/api/meta"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/tidewater/relay/server/kube/internal/names"
	"github.com/tidewater/relay/server/kube/internal/plan"
)

// servedCondition is in the status of each of Relay's Services.
const servedCondition = names.Prefix + "Served"

// syncServices publishes one plan, so that the edges agree, and need read no other object.
func (c *controller) syncServices(ctx context.Context, s *cluster) error {
	secret := &core.Secret{ObjectMeta: meta.ObjectMeta{Name: names.PlanSecret}}
	if s.planSecret != nil {
		secret = s.planSecret.DeepCopy()
	}
	last, err := plan.Parse(secret.Data[names.PlanKey])
	if err != nil {
		return fmt.Errorf("%w; delete the Secret %s, and it is made again", err, names.PlanSecret)
	}
	next, outcomes := plan.Make(c.Rules, s.Cluster, last)
	if text, secrets := next.Marshal(), c.api.CoreV1().Secrets(c.Namespace); !bytes.Equal(text, secret.Data[names.PlanKey]) {
		if secret.Data = map[string][]byte{names.PlanKey: text}; s.planSecret == nil {
			_, err = secrets.Create(ctx, secret, meta.CreateOptions{})
		} else {
			_, err = secrets.Update(ctx, secret, meta.UpdateOptions{}) // which fails if last was stale
		}
		if err != nil {
			if !apierrors.IsConflict(err) && !apierrors.IsAlreadyExists(err) { // which only say that the informer is behind
				c.events.Event(c.self(), core.EventTypeWarning, "RelayPlanNotPublished", err.Error())
			}
			return fmt.Errorf("publish the edges' plan: %w", err)
		}
	}
	for _, service := range s.Services {
		err = errors.Join(err, c.report(ctx, service, outcomes[plan.NameOf(service)]))
	}
	return err
}

func (c *controller) report(ctx context.Context, was *core.Service, o plan.Outcome) error {
	service := was.DeepCopy()
	if service.Status.LoadBalancer.Ingress = nil; o.VIP.IsValid() {
		// In any other mode, kube-proxy would take the VIP's packets on every node.
		service.Status.LoadBalancer.Ingress = []core.LoadBalancerIngress{{IP: o.VIP.String(), IPMode: new(core.LoadBalancerIPModeProxy)}}
	}
	kind, condition := core.EventTypeWarning, meta.Condition{Type: servedCondition, Status: meta.ConditionTrue}
	switch {
	case o.Refused != nil:
		condition.Status, condition.Reason, condition.Message = meta.ConditionFalse, "Refused", o.Refused.Error()
	case o.Unused != nil:
		condition.Reason, condition.Message = "EndpointUnused", o.Unused.Error()
	default:
		kind, condition.Reason, condition.Message = core.EventTypeNormal, "Served", "at "+o.VIP.String()
	}
	if apimeta.SetStatusCondition(&service.Status.Conditions, condition); equality.Semantic.DeepEqual(service.Status, was.Status) {
		return nil
	}
	if _, err := c.api.CoreV1().Services(service.Namespace).UpdateStatus(ctx, service, meta.UpdateOptions{}); err != nil {
		return err
	}
	c.events.Event(service, kind, condition.Reason, condition.Message)
	return nil
}

// An edgeChecker asks relay-edge itself, so that its rules are written once. Its answers depend on the time, since certificates have dates.
type edgeChecker struct {
	answers map[[sha256.Size]byte]edgeAnswer
}

type edgeAnswer struct {
	refusal error
	until   time.Time
}

// A refusal keeps a Service from being served, so it is remembered only briefly.
const keepConsent, keepRefusal = time.Hour, 10 * time.Second

// inScratchFile is how relay-edge begins an error. The name differs each time, and means nothing to a Service's owner.
var inScratchFile = regexp.MustCompile(`relay-edge: |\S*relay-kube-\d+/(edge\.yaml(:\d+)?: )?`)

func (e *edgeChecker) check(listeners []plan.Listener) error {
	if e.answers == nil {
		e.answers = map[[sha256.Size]byte]edgeAnswer{}
	}
	maps.DeleteFunc(e.answers, func(_ [sha256.Size]byte, a edgeAnswer) bool { return time.Now().After(a.until) })
	key := sha256.Sum256(plan.Plan{Listeners: listeners}.Marshal())
	if answer, known := e.answers[key]; known {
		return answer.refusal
	}
	listeners = slices.Clone(listeners)
	for i := range listeners { // so that settings for backends are judged too. It is not dialled
		listeners[i].Backends = []plan.Backend{{Addr: netip.MustParseAddrPort("192.0.2.255:9"), Weight: 1}}
	}
	return inScratch(func(dir string) error {
		file, err := plan.Write(dir, listeners)
		if err != nil {
			return err
		}
		_, err = exec.Command("relay-edge", "--config", file, "--check").Output()
		if exit := new(exec.ExitError); errors.As(err, &exit) && exit.Exited() {
			err = errors.New(strings.TrimSpace(inScratchFile.ReplaceAllString(string(exit.Stderr), "")))
		} else if err != nil {
			return fmt.Errorf("run relay-edge --check: %w", err)
		}
		keep := keepConsent
		if err != nil {
			keep = keepRefusal
		}
		e.answers[key] = edgeAnswer{err, time.Now().Add(keep)}
		return err
	})
}
