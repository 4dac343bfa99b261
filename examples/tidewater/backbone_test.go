package main

import (
	"net"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/internal/testkit"
)

// reachable starts a log as for an address that other hosts can reach, and reports whether a caller with no token gets in.
func reachable(t *testing.T, token string) bool {
	t.Setenv(tokenVariable, token)
	log := backbonetest.StartAt(t, netip.MustParseAddrPort("0.0.0.0:0"), t.TempDir(), 1<<20, admission(netip.IPv4Unspecified())...)
	nc, err := nats.Connect(net.JoinHostPort("127.0.0.1", strconv.Itoa(int(log.Addr().Port()))), nats.Timeout(time.Minute))
	nc.Close()
	return err == nil
}

func TestABackboneWithATokenRefusesStrangers(t *testing.T) {
	if reachable(t, "sesame") {
		t.Error("a stranger has reached the log")
	}
}

// The labs start it in this way, and their workers have no token to show it.
func TestABackboneWithNoTokenRefusesStrangers(t *testing.T) {
	if bug := testkit.KnownBug(t, "S6"); reachable(t, "") {
		bug.Errorf("a stranger has reached the log")
	}
}
