//go:build sabotage

package front

import "github.com/tidewater/relay/internal/sabotage"

var merge = sabotage.Merge
