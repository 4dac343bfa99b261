//go:build linux

package relaytest_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

func TestATestThatEndsInAMoveLeavesItsTargetNothing(t *testing.T) {
	var target relay.Listener
	checking := make(chan struct{}, 1)
	t.Run("ends", func(t *testing.T) {
		f := relaytest.New(t)
		source := f.Listen()
		target = f.Listen()
		target.CheckState(func([]byte) error {
			checking <- struct{}{}
			<-t.Context().Done()
			time.Sleep(200 * time.Millisecond) // so that it votes after the fleet has ended the handoff
			return nil
		})
		f.Count(target)
		f.Dial(source)
		c, err := source.AcceptConn()
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = source.Retire(t.Context()) }()
		<-c.Moving()
		_ = c.Handoff([]byte("state"))
		<-checking
	})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if err := target.Retire(ctx); err != nil {
		t.Error(err)
	}
}
