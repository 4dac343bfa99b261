package main

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

func TestNoneRemainOnlyIfEveryGatewayHasSaidSo(t *testing.T) {
	for _, p := range []admin.Progress{{}, {Uncounted: true}, {Uncounted: true, Remaining: 7}} {
		var got map[string]any
		text, err := json.Marshal(outcomeOf(p, errors.New("it failed")))
		if err = errors.Join(err, json.Unmarshal(text, &got)); err != nil || got["remaining"] != float64(p.Remaining) || (got["uncounted"] == true) != p.Uncounted {
			t.Errorf("got %s and %v for %+v", text, err, p)
		}
	}
}
