package chaos

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyItsLatestIncarnationsDeathBuriesADrainedGateway(t *testing.T) {
	const dead = `msg="a gateway is dead, so its clients will be reset" `
	for said, want := range map[string]bool{
		dead + "gateway=gw2 incarnation=22":  true,
		dead + "gateway=gw2 incarnation=11":  false,
		dead + "gateway=gw2 incarnation=223": false,
		dead + "gateway=gw3 incarnation=22":  false,
		`msg="a gateway's grace period is over, so the fronts let its lease run out" gateway=gw2 incarnation=22`: false,
	} {
		r := &run{lab: newLoss().lab}
		r.lab.Dir = t.TempDir()
		for path, text := range map[string]string{
			"gw2/log/agent.log":    "msg=starting incarnation=11 sockets=0\nmsg=starting incarnation=22 sockets=0\n",
			"front2/log/front.log": said + "\n",
		} {
			path = filepath.Join(r.lab.Dir, "nodes", path)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		if got := r.frontsSayDead("gw2"); got != want {
			t.Errorf("after %s: dead is %v", said, got)
		}
	}
}
