// Package loopback asks the kernel whose socket is at the other end of a connection on this host. A log
// that has no key and its users trust only their own user, root and the users of services. It also reads the loopback link's alias.
package loopback
