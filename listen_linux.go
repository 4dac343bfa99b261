package relay

import "github.com/tidewater/relay/internal/worker"

type baseConn = worker.Conn

// A listener gives its connections the type Conn, which the package beneath cannot name.
type listener struct{ *worker.Listener }

func (c ListenConfig) listen(network, address string) (Listener, error) {
	ln, err := worker.Config(c).Listen(network, address)
	if err != nil {
		return nil, err
	}
	return listener{ln}, nil
}
