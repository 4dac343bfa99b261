package store_test

import (
	"context"
	"strings"
	"testing"
	"time"
)

func TestAGatewayAtANewAddressIsToldHowToJoin(t *testing.T) {
	e, _, _ := startFleet(t)
	moved := joinRequest(3, 7)
	moved.Name = "gw1"
	if _, err := e.Join(e.ctx, moved); err == nil || !strings.Contains(err.Error(), "'relay remove gw1'") {
		t.Errorf("it was told: %v", err)
	}
}

func TestAnAgentIsNotPresentUnderAnothersName(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	if e.AwaitName(e.ctx, "gw1", gw1.Gateway.Addr); e.ctx.Err() != nil {
		t.Fatal("it waited for its own name")
	}
	ctx, cancel := context.WithTimeout(e.ctx, 300*time.Millisecond) // less than a read is given, so a slow store cannot fail this
	defer cancel()
	end, _ := ctx.Deadline()
	if e.AwaitName(ctx, "gw1", gw2.Gateway.Addr); time.Now().Before(end) {
		t.Error("it went on")
	}
}
