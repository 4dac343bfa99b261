// Package publish serves GRIP's publish API. One call reaches the clients of every proxy that shares the log.
package publish

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/proxy/internal/api"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
)

const (
	maxBody    = 4 << 20
	logTimeout = 10 * time.Second // for the log to take the next item
)

var calls = promauto.NewCounterVec(prometheus.CounterOpts{Name: "relay_proxy_publish_calls_total", Help: "Publish calls, by status."}, []string{"code"})

// A Log is a [backbone.Client].
type Log interface {
	PublishWatched(ctx context.Context, progress func(), pubs ...backbone.Publication) ([]uint64, error)
}

// Handler answers 200 once the items have their places in the log. With no secret, anyone may publish.
func Handler(log Log, secret grip.Secret) http.Handler {
	handler := promhttp.InstrumentHandlerCounter(calls, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status, err := publish(log, secret, w, r); err != nil {
			http.Error(w, err.Error(), status)
			return
		}
		fmt.Fprintln(w, "Published")
	}))
	mux := http.NewServeMux()
	mux.Handle("POST /publish", handler)
	mux.Handle("POST /publish/{$}", handler)
	// Otherwise any page in a browser could publish to a port on loopback.
	return http.NewCrossOriginProtection().Handler(mux)
}

// Authorize returns why r may not publish.
func Authorize(secret grip.Secret, r *http.Request) error {
	if len(secret) == 0 {
		return nil
	}
	return secret.CheckPublisher(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
}

func publish(log Log, secret grip.Secret, w http.ResponseWriter, r *http.Request) (status int, err error) {
	if err := Authorize(secret, r); err != nil {
		return http.StatusUnauthorized, fmt.Errorf("publishing needs a bearer token that the proxy's secret has signed: %w", err)
	}
	body, err := io.ReadAll(io.LimitReader(steadyBody{r.Body, http.NewResponseController(w)}, maxBody+1))
	if err != nil {
		return http.StatusBadRequest, err
	} else if len(body) > maxBody {
		return http.StatusRequestEntityTooLarge, errors.New("the body is over 4 MiB")
	}
	items, err := grip.ParseItems(body)
	if errors.Is(err, grip.ErrTooLarge) {
		return http.StatusRequestEntityTooLarge, err
	} else if err != nil {
		return http.StatusBadRequest, err
	}
	publications := make([]backbone.Publication, len(items))
	for i, item := range items {
		publications[i] = backbone.Publication{ID: identify(item), Topic: item.Topic, Payload: item.Record()}
	}
	// A call that has begun is finished. Its caller's FIN may only mean that it has no more to say.
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	silent := awake.AfterFunc(logTimeout, func() { cancel(context.DeadlineExceeded) })
	defer silent.Stop()
	if _, err := log.PublishWatched(ctx, func() { silent.Reset(logTimeout) }, publications...); errors.Is(err, backbone.ErrTooLarge) {
		return http.StatusRequestEntityTooLarge, err
	} else if err != nil {
		if errors.Is(err, context.Canceled) {
			err = cmp.Or(context.Cause(ctx), err)
		}
		return http.StatusServiceUnavailable, fmt.Errorf("the log has not answered, and may have some of the items: %w", err)
	}
	return http.StatusOK, nil
}

// A steadyBody may take any time, as long as it keeps coming.
type steadyBody struct {
	io.Reader
	control *http.ResponseController
}

func (b steadyBody) Read(p []byte) (int, error) {
	_ = b.control.SetReadDeadline(time.Now().Add(api.ReadTimeout))
	return b.Reader.Read(p)
}

// identify makes an item with an ID safe to publish again. Its content counts too, since a backend that restarts may reuse IDs.
func identify(item grip.Item) string {
	if item.ID == "" {
		return rand.Text()
	}
	return fmt.Sprintf("%x", sha256.Sum256(append(fmt.Appendf(nil, "%q%q", item.Topic, item.ID), item.Record()...)))
}
