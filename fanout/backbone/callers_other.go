//go:build !linux

package backbone

// maxCallers leaves it to NATS here.
func maxCallers() int { return 0 }
