//go:build !linux

package door

import "github.com/tidewater/relay/internal/lobby"

func seats() int { return lobby.Seats }
