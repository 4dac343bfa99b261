package relayhttp

import "time"

// WithGrace shortens the time for which a client may keep a drain waiting.
func WithGrace(d time.Duration) Option { return Option{func(l *listener) { l.grace = d }} }
