//go:build !linux

package door

import (
	"net"

	"github.com/tidewater/relay/internal/lobby"
)

func seats() int { return lobby.Seats }

func knowsUsers(net.Addr) bool { return false }

func checkUser(net.Conn) error { return nil }

func checkListener(net.Conn) error { return nil }
