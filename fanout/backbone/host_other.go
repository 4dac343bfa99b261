//go:build !linux

package backbone

// maxCallers leaves it to NATS here.
func maxCallers() int { return 0 }

func freeBytes(string) (n int64, known bool) { return 0, false }
