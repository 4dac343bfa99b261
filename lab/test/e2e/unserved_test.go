package e2e

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestBucketsGoOnlyWhereAnIdlePortIsServed(t *testing.T) {
	f := start(t, 3)
	f.MustRelay("drain", "gw2")
	f.MustRelay("drain", "gw3")
	f.MustRelay("undrain", "gw2")
	f.listenOn("gw1", answerLines(repeat))
	clients := crowd.Gather(t, f.Fleet, 300)

	const lack = "no worker for port 7150"
	if r := f.Relay("drain", "gw1", "--dry-run"); r.Code != 1 || !strings.Contains(r.Stdout+r.Stderr, lack) {
		t.Errorf("the dry run exited %d, and said: %s%s", r.Code, r.Stdout, r.Stderr)
	}
	f.fails(1, words("drain gw1 --within 4s"), lack, "start that server on a target")

	f.listenOn("gw3", answerLines(repeat))
	f.MustRelay("undrain", "gw1")
	f.MustRelay("undrain", "gw3")
	f.MustRelay("balance", "on")
	eventually(t, "the balancer gave gw3 connections", func() bool { return f.gateway("gw3").Connections > 50 })
	f.MustRelay("drain", "gw1")
	if given := f.gateway("gw2").Buckets; given > 0 {
		t.Errorf("gw2 lacks a port, and was given %d buckets", given)
	}
	clients.Check()
}

func TestARollEndsThoughAnotherGatewayAloneRunsAServer(t *testing.T) {
	f := start(t, 3)
	f.listenOn("gw1", answerLines(repeat))
	clients := crowd.Gather(t, f.Fleet, 100)
	f.MustRelay("drain", "gw2", "--to", "gw1") // so it is the fullest
	f.MustRelay("undrain", "gw2")
	f.MustRelay("roll", "gw2", "--exec", "true")
	if f.gateway("gw2").Buckets == 0 {
		t.Error("gw2 was left empty")
	}
	clients.Check()
}

// If every other gateway ran some such server, gw2 would be left empty.
func TestARefillTakesFromAGatewayWhoseRareServerTheEmptyOneRunsToo(t *testing.T) {
	f := start(t, 5)
	f.listenOn("gw1", answerLines(repeat))
	f.listenOn("gw2", answerLines(repeat))
	had := f.gateway("gw1").Buckets
	f.MustRelay("roll", "gw2", "--exec", "true")
	if has := f.gateway("gw1").Buckets; has > had*3/2 {
		t.Errorf("gw1 had %d buckets, and was left with %d", had, has)
	}
}
