package keeper

import (
	"log/slog"
	"net"

	wl "github.com/tidewater/relay/internal/workerlink"
)

// SocketSuffix, after the path of the agent's socket, names one for copies that may outlast the agent.
const SocketSuffix = ".copies"

// An Agent is what a keeper needs of one, for one worker.
type Agent struct {
	Log *slog.Logger
	// Moves reports whether a connection could ever go to another worker.
	Moves func(*wl.Opened) bool
	// Join must not wait. It gets the agent's end of each link that the keeper makes in the worker's name.
	Join func(*net.UnixConn)
	// Shelf takes over a link that is for the next agent to read, in place of the last one. A nil link means
	// that nothing is left. After an error the last link is still good, and the keeper tries again. Shelf may be nil.
	Shelf func(link *net.UnixConn) error
	// Shelved says that the link which the keeper reads is on that shelf. If it is Inherited, another keeper made it.
	Shelved, Inherited bool
}
