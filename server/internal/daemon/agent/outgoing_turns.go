package agent

import (
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Relay's packets go ahead of the clients' on a gateway's link, so large snapshots would stall everybody.
// Once they have filled the link for linkTurn, nothing more is written until they have left, and for clientsTurn more.
const linkTurn, clientsTurn = 30 * time.Millisecond, 12 * time.Millisecond

type linkTurns struct {
	mu     sync.Mutex // held during the clients' turn
	rested time.Time  // when the last one ended
}

// A sharingConn is a connection to a peer that takes turns with the clients.
type sharingConn struct {
	net.Conn
	socket  syscall.RawConn
	all     *outgoing
	hadRoom time.Time
}

func (c *sharingConn) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, maxUnsent) {
		c.awaitTurn(waitsForLink(c.socket))
		n, err := c.Conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *sharingConn) awaitTurn(full bool) {
	link := &c.all.link
	link.mu.Lock()
	defer link.mu.Unlock()
	if !full {
		c.hadRoom = time.Now()
	} else if min(time.Since(c.hadRoom), time.Since(link.rested)) > linkTurn {
		c.all.awaitSent()
		time.Sleep(clientsTurn)
		link.rested = time.Now()
	}
}

// awaitSent looks again and again, since the kernel has no event for it. It does not wait for a link that is stuck.
func (o *outgoing) awaitSent() {
	ticker := time.NewTicker(clientsTurn / 8)
	defer ticker.Stop()
	limit := time.Now().Add(8 * linkTurn)
	for _, socket := range o.sockets.Range {
		for waitsForLink(socket.(syscall.RawConn)) && time.Now().Before(limit) {
			<-ticker.C
		}
	}
}

func waitsForLink(socket syscall.RawConn) bool {
	b := backlogOf(socket)
	return b.Queued && b.Unsent
}
