package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
)

func TestABackboneThatOtherHostsMayReachNeedsASecret(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := runBackbone(ctx, []string{"--addr", "10.0.0.9", "--data-dir", t.TempDir()}); !errors.Is(err, backbone.ErrNoSecret) {
		t.Errorf("got %v", err)
	}
}
