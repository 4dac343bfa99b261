package publish

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
)

// A steadyLog takes ten items a second.
type steadyLog struct{}

func (steadyLog) PublishWatched(ctx context.Context, progress func(), pubs ...backbone.Publication) ([]uint64, error) {
	for range pubs {
		time.Sleep(time.Second / 10)
		progress()
	}
	return nil, ctx.Err()
}

func expectPublished(ctx context.Context, t *testing.T, count int) {
	items := strings.Repeat(`,{"channel":"news","ws-message":{"content":"goal"}}`, count)[1:]
	response := httptest.NewRecorder()
	Handler(steadyLog{}, nil).ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, "/publish", strings.NewReader(`{"items":[`+items+`]}`)))
	if response.Code != http.StatusOK {
		t.Errorf("got %d: %s", response.Code, response.Body)
	}
}

func TestACallIsFinishedThoughItsCallerHasSentAFIN(t *testing.T) {
	ctx, fin := context.WithCancel(t.Context())
	fin()
	expectPublished(ctx, t, 1)
}

func TestALongCallIsFinishedWhileTheLogKeepsTakingItsItems(t *testing.T) {
	expectPublished(t.Context(), t, int(logTimeout.Seconds())*11)
}
