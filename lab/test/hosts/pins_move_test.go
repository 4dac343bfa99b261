package hosts

import (
	"os"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestAGatewayThatLosesItsPinsInAMoveKeepsItsClients(t *testing.T) {
	for at, gateway := range map[sabotage.Point]string{"before-commit": "gw1", "after-commit": "gw1", "before-activate": "gw2"} {
		t.Run(string(at), func(t *testing.T) {
			r := rig.Start(t, lab.Options{
				Gateways: 2, Fronts: 1, Grace: time.Hour, Workers: 1, Buckets: 8, EchoOnly: true, BinDir: labtest.SabotagedBinDir(t),
			})
			conns := r.Connect(80)
			socket, err := r.AgentSocket(gateway)
			r.Check(err)
			trap, err := sabotage.Set(socket, sabotage.Order{At: at, Hang: true})
			r.Check(err)
			drain := r.RelayCommand("drain", "gw1")
			r.Check(drain.Start())
			select {
			case <-trap.Sprung():
			case <-time.After(2 * time.Minute):
				t.Error("the drain never got that far")
			}
			r.Do("kill-agent", gateway)
			_, _ = drain.Process.Kill(), drain.Wait()

			r.Check(os.RemoveAll(r.Pin(gateway, "gate")))
			r.Eventually("it was unheard", func() bool { return r.Record(gateway).Unheard != 0 })
			r.Do("restart-agent", gateway)
			r.ExpectEchoes(conns)
			r.Eventually("it had returned", func() bool { return r.Record(gateway).Current() })
			r.MustRelay("undrain", "gw1")
			r.MustRelay("drain", "gw1")
			r.Do("kill", "gw1")
			r.ExpectEchoes(conns)
		})
	}
}
