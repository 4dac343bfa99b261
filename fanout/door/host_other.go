//go:build !linux

package door

import "github.com/tidewater/relay/fanout/lobby"

func seats() int { return lobby.Seats }
