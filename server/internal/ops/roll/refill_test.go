package roll_test

import (
	"strings"
	"sync"
	"testing"
)

func TestARollNamesTheGatewaysThatItsRefillLeftOut(t *testing.T) {
	r := start(t, waitForFile)
	var mu sync.Mutex
	var said string
	r.Names, r.Say = []string{"gw1"}, func(line string) { mu.Lock(); defer mu.Unlock(); said += line + "\n" }
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	r.awaitHook(0)
	r.Gateways[1].StopAgent()
	r.Gateways[2].StopAgent()
	r.touch("gw1")
	r.check(<-done)
	for _, phrase := range []string{"gw2: its agent does not answer", "gw3: its agent does not answer", "relay rebalance"} {
		if !strings.Contains(said, phrase) {
			t.Errorf("gw1 is left with %d connections, and the roll did not say %q:\n%s", len(r.Gateways[0].Connections()), phrase, said)
		}
	}
}
