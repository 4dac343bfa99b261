// Package egress tests a fleet's egress addresses, and the pairs that use them.
package egress
