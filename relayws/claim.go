package relayws

import (
	"net"
	"sync"
)

const shareOne = "let the routes share one, and tell them apart by RequestURI in its MovedIn"

// claims has the token of the Upgrader that takes each listener's WebSockets. A listener is known by
// the very pointer that its Addr returns, since the application's wrappers pass on nothing else.
var claims sync.Map

// claim reports whether ln has no other Upgrader.
func (u *Upgrader) claim(ln net.Listener) bool {
	if addr, ok := ln.Addr().(*net.TCPAddr); ok {
		claims.LoadOrStore(addr, u.ownToken())
	}
	return !u.isShadowedOn(ln)
}

// isShadowedOn reports whether another Upgrader would take the WebSockets of ln.
func (u *Upgrader) isShadowedOn(ln net.Listener) bool {
	addr, _ := ln.Addr().(*net.TCPAddr)
	first, known := claims.Load(addr)
	return known && first != u.ownToken()
}

// ownToken stands for u, and does not keep its handlers from being collected.
func (u *Upgrader) ownToken() *byte {
	u.token.CompareAndSwap(nil, new(byte))
	return u.token.Load()
}
