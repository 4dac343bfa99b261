package datapath

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The agent has yet to notice.
func TestAPortThatHasJustLostItsWorkerRefusesNobody(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	must(t, f.gate.OpenPort(flow4.Service.Port(), 0))
	f.client.Do(func() error {
		if _, err := net.DialTimeout("tcp", flow4.Service.String(), patience); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a port that stays down did not refuse its client: %v", err)
		}
		return nil
	})
	if counters(t, f.gate)["fenced_reset"] == 0 {
		t.Error("its first SYN was refused")
	}
}

func TestANewClientWaitsForAPortThatHasLostItsWorker(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		dial := func() (err error) {
			f.client.Do(func() error {
				var c net.Conn
				if c, err = net.DialTimeout("tcp", flow.Service.String(), patience); err == nil {
					c.Close()
				}
				return nil
			})
			return err
		}
		must(t, f.gate.OpenPort(flow.Service.Port(), 0))
		must(t, f.gate.DelayRefusals(0))
		if err := dial(); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("with nothing to wait for: %v", err)
		}

		must(t, f.gate.DelayRefusals(time.Hour))
		must(t, f.gate.OpenPort(flow.Service.Port(), NoOwner))
		if err := dial(); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("on a port that is no worker's: %v", err)
		}

		must(t, f.gate.OpenPort(flow.Service.Port(), 0))
		dialled := make(chan error, 1)
		go func() { dialled <- dial() }()
		await(t, "the kernel's refusal", func() bool { return len(dialled) > 0 || counters(t, f.gate)["fenced_reset"] > 0 })
		f.gateway.serveEcho(flow.Service)
		if err := <-dialled; err != nil {
			t.Errorf("while its worker restarted: %v", err)
		}
	})
}
