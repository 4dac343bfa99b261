// Package sockets has what a worker and its agent must do alike to a socket, since either may dial a leg.
package sockets
