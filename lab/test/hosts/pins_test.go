package hosts

import (
	"os"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestAGatewayThatLosesItsPinsKeepsItsClientsThoughItHadASuccessor(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 1, Grace: time.Hour, Workers: 1, EchoOnly: true})
	its, others := r.Split(40, "gw1")
	r.Do("kill-agent", "gw1")
	r.Check(os.RemoveAll(r.Pin("gw1", "gate")))
	r.Eventually("gw1 was unheard", func() bool { return r.Record("gw1").Unheard != 0 })
	r.AwaitService()
	r.Do("restart-agent", "gw1")
	r.ExpectEchoes(its)
	r.Eventually("gw1 had returned", func() bool { return r.Record("gw1").Current() })
	r.MustRelay("drain", "gw1")
	r.ExpectEchoes(append(its, others...))
}
