package placement

import "github.com/tidewater/relay/server/internal/core/steering"

// unheardOf covers the epochs that a dead gateway used, and no survivor heard of.
const unheardOf = 1024

// Floor returns an epoch above every claim that a store has lost, given the highest that a survivor has seen.
// A dead gateway may have raised a claim above the last loss's floor, unseen. So each loss leaves more room than the one before.
func Floor(highest steering.Epoch, earlierLosses int) steering.Epoch {
	return min(highest+unheardOf*steering.Epoch(1+2*min(earlierLosses, 100)), steering.MaxEpoch-1)
}
