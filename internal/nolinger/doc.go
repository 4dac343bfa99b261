// Package nolinger closes descriptors that came from another process.
//
// Whoever closes the last descriptor of a socket with SO_LINGER waits until its
// peer has taken all that was written, which may be never. So does whoever closes a
// Unix socket in which such a descriptor is unread. Clearing the option would not
// do: its owner can set it again, and may mean it. A signal ends the wait, and the
// kernel goes on sending as it does after any other close.
package nolinger
