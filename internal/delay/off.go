//go:build !delays

package delay

// Maybe marks a place where work passes from one goroutine to another.
func Maybe() {}
