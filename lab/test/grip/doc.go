// Package grip gives the same instructions to relay-proxy and to the real Pushpin, and compares what clients and the backend see.
//
// It needs root, and Debian's package pushpin.
package grip
