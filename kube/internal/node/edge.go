package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	coreinformers "k8s.io/client-go/informers/core/v1"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/record"

	"github.com/tidewater/relay/server/kube/internal/names"
	"github.com/tidewater/relay/server/kube/internal/plan"
)

const (
	reloadPatience = 30 * time.Second
	// takenEvery is how soon a port that the node had is tried again.
	takenEvery = time.Minute
)

// An edge is one relay-edge, as its parent sees it.
type edge struct {
	*child
	args []string
}

// ServeEdge runs relay-edge by the controller's plan. When ctx ends, it waits for that to hand its pairs over.
// It watches the plan, since a mounted Secret may be a minute late.
func (p Pod) ServeEdge(ctx context.Context, events record.EventRecorder, dir string, args []string) error {
	c, err := newChild(dir)
	if err != nil {
		return err
	}
	e := &edge{c, args}
	plans := p.watchPlan(ctx)
	var text []byte
	var again <-chan time.Time
	for said := ""; ; {
		select {
		case text = <-plans:
		case <-again:
		case err := <-e.exited:
			return errors.Join(errors.New("relay-edge has exited"), err)
		case <-ctx.Done():
			return e.stop()
		}
		if taken, err := e.apply(text); err == nil {
			again, said = nil, ""
			for _, l := range taken {
				if again = time.After(takenEvery); l.Gone.IsZero() {
					namespace, name, _ := strings.Cut(l.Service, "/")
					events.Eventf(&core.ObjectReference{APIVersion: "v1", Kind: "Service", Namespace: namespace, Name: name, UID: l.UID}, core.EventTypeWarning,
						"RelayPortTaken", "port %d is not served on %s, where another program listens on it at every address", l.Listen.Port(), p.Node)
				}
			}
		} else if again = time.After(time.Second); err.Error() != said {
			said = err.Error()
			slog.Error("the plan is not in use; trying again", "error", err)
			events.Event(&core.ObjectReference{Kind: "Pod", Namespace: p.Namespace, Name: p.Name}, core.EventTypeWarning, "RelayPlanUnused", said)
		}
	}
}

// watchPlan drops a plan that a later one has overtaken. If the Secret is deleted, the last one serves.
func (p Pod) watchPlan(ctx context.Context) <-chan []byte {
	plans := make(chan []byte, 1)
	offer := func(object any) {
		select {
		case <-plans:
		default:
		}
		plans <- object.(*core.Secret).Data[names.PlanKey]
	}
	informer := coreinformers.NewFilteredSecretInformer(p.API, p.Namespace, 0, nil, func(o *meta.ListOptions) { o.FieldSelector = "metadata.name=" + names.PlanSecret })
	_, _ = informer.AddEventHandler(cache.ResourceEventHandlerFuncs{AddFunc: offer, UpdateFunc: func(_, object any) { offer(object) }}) // it fails only once stopped
	go informer.RunWithContext(ctx)
	return plans
}

// apply returns the listeners that it has left out.
func (e *edge) apply(text []byte) (taken []plan.Listener, _ error) {
	next, err := plan.Parse(text)
	if err != nil {
		return nil, err
	}
	if next.Listeners, taken = withoutTaken(next.Listeners); len(next.Listeners) > 0 { // the edge needs one, and the last has long had no backends
		file, err := plan.Write(e.dir, next.Listeners)
		if err == nil && e.process == nil {
			if err = e.start(append([]string{"relay-edge", "--config", file}, e.args...)); err != nil {
				err = fmt.Errorf("%w; it needs the VIPs, which a new node has once its agent has joined", err)
			}
		} else if err == nil {
			err = e.reload()
		}
		if err != nil {
			return nil, err
		}
	}
	return taken, e.markReady()
}

// reload hears from relay-edge as its systemd unit does.
func (e *edge) reload() error {
	path := filepath.Join(e.dir, "reload")
	if err := errors.Join(os.RemoveAll(path), e.process.Signal(syscall.SIGHUP)); err != nil {
		return err
	}
	for begun := time.Now(); time.Since(begun) < reloadPatience && len(e.exited) == 0; time.Sleep(5 * time.Millisecond) {
		text, _ := os.ReadFile(path)
		if outcome, whole := strings.CutSuffix(string(text), "\n"); outcome == "reloaded" {
			return nil
		} else if whole {
			return fmt.Errorf("relay-edge: %s", outcome)
		}
	}
	return errors.New("relay-edge did not answer a reload")
}
