package datapath

import (
	"os"
	"testing"

	"github.com/cilium/ebpf"
)

// "make check-ebpf" runs this on the oldest kernel, whose verifier is the hardest to satisfy.
func TestEveryProgramLoads(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	if err := ProbeFront(); err != nil {
		t.Errorf("the front: %+v", err)
	}
	if err := ProbeGate(); err != nil {
		t.Errorf("the gate: %+v", err)
	}
	spec, err := loadBinds()
	if err != nil {
		t.Fatal(err)
	}
	binds, err := ebpf.NewCollection(spec)
	if err != nil {
		t.Fatalf("the watch on binds: %+v", err)
	}
	binds.Close()
}
