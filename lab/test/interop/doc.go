// Package interop tests that TLS and WebSocket clients which know nothing of
// Relay keep one connection through many moves, on a real lab, and that Socket.IO and routed WebSockets keep theirs through relay-edge.
//
// It needs root, and what scripts/install-test-deps.sh installs.
package interop
