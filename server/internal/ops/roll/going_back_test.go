package roll_test

import "testing"

func TestAHostMayBootIntoAReleaseThatDoesNotSayWhenItBooted(t *testing.T) {
	r := start(t, waitForFile)
	r.Names, r.Reboots = []string{"gw1"}, true
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	g := r.awaitHook(0)
	g.Reticent = true
	g.Boot()
	r.touch("gw1")
	r.check(<-done)
}
