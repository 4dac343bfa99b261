package backbone

import "time"

// SupposeStep makes it seem that the log's clock has been put forward by d since c's link was made.
func (c *Client) SupposeStep(d time.Duration) {
	l := c.current()
	l.clock.said = l.clock.said.Add(-d)
}
