package e2e

import (
	"crypto/tls"
	"testing"

	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestAClientWhoseHelloIsDelayedOutlastsTwoDrains(t *testing.T) {
	f := startOnOne(t)
	wss, _ := f.vips(7003)
	slow := tls.Client(crowd.Dial(t, f.Fleet, wss), &tls.Config{InsecureSkipVerify: true})
	eventually(t, "it was reported", func() bool { return f.gateway("gw1").Connections == 1 })
	f.MustRelay("drain", "gw1")
	f.MustRelay("undrain", "gw1")
	f.MustRelay("drain", "gw2")
	check(t, slow.Handshake())
}
