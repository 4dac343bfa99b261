// Package oldest tries the library with the oldest Go and dependencies that it supports. It starts no fleet.
package oldest
