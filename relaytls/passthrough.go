package relaytls

import (
	"errors"
	"io"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/hello"
	"github.com/tidewater/relay/internal/layer"
)

// PassThrough lets a proxy leave some clients' TLS to its backends. choose is called for each new client, and must not wait.
// If it returns nil, the client gets a handshake. Otherwise its hello is read, and may move at any point of that.
// If passes then returns true, Accept returns the connection beneath, with all its input unread. The name is empty if there is none.
//
// Such a connection's state is the application's alone. It may move here if passed knows it for one.
func PassThrough(choose func(client relay.Conn) (passes func(serverName string) bool), passed func(state []byte) bool) Option {
	return Option{func(p *layer.Protocol) {
		p.Bypassed = passed
		p.Bypass = func(client relay.Conn) func() (bool, error) {
			passes := choose(client)
			if passes == nil {
				return nil
			}
			return func() (bool, error) {
				h, err := peekHello(client)
				return err == nil && passes(h.ServerName), err
			}
		}
	}}
}

func peekHello(client relay.Conn) (hello.Hello, error) {
	var r hello.Reader
	defer func() { client.Unread(r.Bytes()) }()
	for buffer := make([]byte, 2048); ; {
		n, err := client.Read(buffer)
		if r.Add(buffer[:n]) {
			return r.Hello(), nil
		} else if errors.Is(err, io.EOF) && len(r.Bytes()) > 0 {
			return hello.Hello{}, io.ErrUnexpectedEOF
		} else if err != nil {
			return hello.Hello{}, err
		}
	}
}
