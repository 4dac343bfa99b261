package hold

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/proxy/internal/pass"
)

// A cause is all that a client is told of a failure.
type cause string

func (c cause) Error() string { return string(c) }

const (
	errUnreachable cause = "the backend cannot be reached" // so it has not seen the request
	errLate        cause = "the backend took too long"
	errFailed      cause = "the backend failed"
	errMalformed   cause = "the backend's answer is malformed or unsupported"
	errNoLog       cause = "the message log cannot be reached"
	errDoubt       cause = "the end of a channel is in doubt"
	errLost        cause = "the message log has lost messages"
	errSlow        cause = "the client is too far behind"
	errStalled     cause = "the client has stalled"
	errUnanswered  cause = "the client has not answered a close frame"
	errUnheard     cause = "the backend may lack a client's messages"
	errOtherSite   cause = "the backend has not allowed this site's pages"
	errUntold      cause = "the backend was not told of an end"
)

func (c cause) because(err error) error { return fmt.Errorf("%w: %w", c, err) }

// classify gives a cause to a transport's error.
func classify(err error) error {
	if _, ok := errors.AsType[cause](err); ok {
		return err
	} else if errors.Is(err, pass.ErrStalled) {
		return errStalled.because(err)
	} else if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
		return errUnreachable.because(err)
	} else if e, ok := errors.AsType[net.Error](err); ok && e.Timeout() {
		return errLate.because(err)
	}
	return errFailed.because(err)
}

// A dead backend fails every connection at once.
var warnings = rate.NewLimiter(rate.Every(time.Second), 20)

func report(err error, client string) cause {
	c, _ := errors.AsType[cause](classify(err))
	if failures.WithLabelValues(string(c)).Inc(); warnings.Allow() {
		slog.Warn("failing a client", "client", client, "error", err)
	}
	return c
}

func refuse(w http.ResponseWriter, r *http.Request, err error) {
	c, status := report(err, r.RemoteAddr), http.StatusBadGateway
	switch c {
	case errLate:
		status = http.StatusGatewayTimeout
	case errOtherSite:
		status = http.StatusForbidden
	case errNoLog:
		status = http.StatusServiceUnavailable
	}
	http.Error(w, "relay-proxy: "+string(c), status)
}
