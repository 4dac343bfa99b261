//go:build !linux

package door

import (
	"net"

	"github.com/tidewater/relay/internal/lobby"
)

func seats() int { return lobby.Seats }

func checkUser(net.Conn) error { return nil }
