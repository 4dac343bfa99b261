//go:build drop

package datapath

// The bench compares Relay with a build that loses what arrives in a freeze.
// It needs the tag drop, since 208 of 60,000 clients then stalled over 200 ms, against none. It drained in 5.8 s against 6.8, in one run each.
// Use it only for that comparison. See journal/decisions/hold-versus-drop.md.
const keepsFrames = false
