// Package poll serves many sockets with few threads: an epoll that reports input, system
// calls that cannot block, and a pool that runs the functions of parked connections.
package poll

import "errors"

// MaxBacklog bounds the output that is held for a connection that is parked or moving.
const MaxBacklog = 8 << 20

// What a parked connection's Read and Write return instead of waiting.
var (
	ErrWouldBlock = errors.New("relay: no input yet")
	ErrBacklog    = errors.New("relay: the client is too far behind")
)
