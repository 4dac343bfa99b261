package embedded

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/lease/leasehttp"
)

// Each daemon renews a lease every second, and a follower passes each renewal on to the leader. On a Unix socket etcd keeps
// only two idle connections for that, so nearly every one would cost both members a TLS handshake. The door keeps more.
const renewalLinks = 64

var renewalStart = http.MethodPost + " " + leasehttp.LeasePrefix + " "

// A wayOut carries etcd's connections to one other member.
type wayOut struct {
	dial     func(context.Context) (net.Conn, error)
	shunned  func() bool
	renewals *http.Transport
}

func newWayOut(dial func(context.Context) (net.Conn, error), shunned func() bool) wayOut {
	return wayOut{dial, shunned, &http.Transport{
		DialContext:     func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) },
		MaxConnsPerHost: renewalLinks, MaxIdleConnsPerHost: renewalLinks, IdleConnTimeout: time.Minute, DisableCompression: true,
	}}
}

type buffered struct {
	net.Conn
	reader *bufio.Reader
}

func (b buffered) Read(p []byte) (int, error) { return b.reader.Read(p) }

// carry takes renewals one by one. From any other request on, it passes the bytes along a connection of their own.
func (w wayOut) carry(ctx context.Context, etcd net.Conn) {
	for requests := bufio.NewReader(etcd); ; {
		start, err := requests.Peek(len(renewalStart))
		if err != nil || w.shunned() {
			return
		} else if string(start) != renewalStart {
			if far, err := w.dial(ctx); err == nil {
				splice(buffered{etcd, requests}, far)
			}
			return
		} else if w.renew(ctx, requests, etcd) != nil {
			return // etcd tries again
		}
	}
}

func (w wayOut) renew(ctx context.Context, requests *bufio.Reader, etcd io.Writer) error {
	request, err := http.ReadRequest(requests)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	request.RequestURI, request.URL.Scheme, request.URL.Host = "", "http", request.Host
	response, err := w.renewals.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	whole := bufio.NewWriterSize(etcd, 256)
	if err := response.Write(whole); err != nil {
		return err
	}
	return whole.Flush()
}
