package main

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
)

func agentPath() string { return cmp.Or(os.Getenv("RELAY_AGENT"), workerlink.DefaultSocket) }

// sinceLapse knows of none if the agent cannot be asked, since idle pairs must end without one too.
func sinceLapse() (since time.Duration, lapsed bool) {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	answer, err := workerlink.Ask(ctx, agentPath(), &workerlink.Check{})
	return time.Duration(answer.GetSinceLapse()), err == nil && answer.SinceLapse != nil
}
