package drain

import "github.com/tidewater/relay/server/internal/core/fleet"

// Trouble says why a gateway that is draining is not drained yet, if anything holds it up. It never waits.
func (d *Drainer) Trouble() string {
	const remedy = "; run 'relay drain' again, or 'relay undrain'"
	switch op := d.lastDrain.Load(); {
	case d.gateway.Mode() != fleet.Draining:
		return ""
	case op == nil:
		return "no drain is running, since its agent has restarted" + remedy
	case !op.finished():
		if why := op.soFar().WaitingFor; len(why) > 0 {
			return "its drain is waiting: " + summary(why)
		}
	case op.Err() != nil:
		return "its drain has stopped: " + op.Err().Error() + remedy
	}
	return ""
}
