package edge

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/tidewater/relay/proxy/edge/accesslog"
)

// lastLines is how long a stop waits for the access log.
const lastLines = 5 * time.Second

// count notes bytes that have been passed on.
func (p *pair) count(from *side, n int) {
	if from == &p.client {
		if p.listener.metrics.fromClients.Add(float64(n)); p.tally != nil {
			p.tally.FromClient += uint64(n)
		}
	} else if p.listener.metrics.fromBackends.Add(float64(n)); p.tally != nil {
		p.tally.FromBackend += uint64(n)
	}
}

// end resets a pair from any goroutine, and leaves the reason for its line.
func (p *pair) end(why mark) {
	p.marks.Or(why)
	p.client.socket.Reset()
}

// ending says why the pair has ended.
func (p *pair) ending() string {
	switch marks := p.marks.Load(); {
	case marks&wasIdle != 0:
		return "idle"
	case marks&wasRetired != 0:
		return "retired"
	case marks&wasStopped != 0:
		return "stopped"
	case marks&wasUnserved != 0:
		return "unserved"
	case p.client.failed && p.leg.failed:
		return "both-failed"
	case p.client.failed:
		return "client-failed"
	case p.leg.failed, marks&wasFailedByBackend != 0:
		return "backend-failed"
	}
	return "closed"
}

// log writes the pair's line, if lines are wanted. refusal is nil if it was served.
func (p *pair) log(refusal error) {
	log := &p.listener.edge.Log
	if !log.IsOn() {
		return
	}
	client, secure, tally := p.client.conn, p.handshake(), p.tally
	if tally == nil {
		tally = accesslog.Begin(true)
	}
	entry := accesslog.Entry{
		Listen: p.listener.name, Client: client.RemoteAddr().String(), Called: client.LocalAddr().String(), End: p.ending(),
		TLS: secure.VersionName(), ServerName: shorten(cmp.Or(secure.ServerName, tally.ServerName)), Protocol: secure.Protocol, ClientName: shorten(secure.ClientName),
	}
	if m := p.backend.Load(); m != nil {
		entry.Backend = m.Address()
	} else if p.web != nil {
		entry.Backend = p.web.former
	}
	if tally.Fill(&entry); refusal != nil {
		entry.End, entry.Error = "refused", refusal.Error()
	}
	log.Add(entry)
}

// logUnpaired writes the line of a client that has ended in its handshake.
func (l *listener) logUnpaired(client net.Addr, end string, err error) {
	if log := &l.edge.Log; log.IsOn() {
		log.Add(accesslog.Entry{Listen: l.name, Client: client.String(), End: end, Error: shorten(err.Error())})
	}
}

// finishLog waits for the lines of pairs that have just been reset, and for the disk.
func (e *Edge) finishLog() {
	ctx, cancel := context.WithTimeout(context.Background(), lastLines)
	defer cancel()
	for e.Log.IsOn() && len(e.pairs.all()) > 0 && ctx.Err() == nil {
		sleep(ctx, 10*time.Millisecond)
	}
	if e.Log.Flush(ctx) != nil {
		slog.Error("the access log lacks its last lines, which could not be written in time")
	}
}
