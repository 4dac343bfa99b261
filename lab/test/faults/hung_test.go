package faults

import (
	"slices"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestNewClientsAvoidAGatewayWhoseWorkersHang(t *testing.T) {
	r := rig.Start(t, echoFleet(3))
	its, others := r.Split(100, "gw1")
	had := r.Gateway("gw1").Buckets
	r.Signal("gw1", "echo", syscall.SIGSTOP)
	r.Eventually("gw1 had lent its buckets", func() bool { return r.Gateway("gw1").Buckets == 0 })
	newcomers := r.Connect(100)
	r.Signal("gw1", "echo", syscall.SIGCONT)
	r.ExpectEchoes(its)
	r.Eventually("gw1 had its buckets back", func() bool { return r.Gateway("gw1").Buckets == had })
	r.ExpectEchoes(slices.Concat(its, others, newcomers))
}
