package relayhttp

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// A wrapper is the part of a ResponseWriter of ours that differs from the one beneath.
type wrapper interface {
	http.ResponseWriter
	FlushError() error
	Unwrap() http.ResponseWriter
}

// A writer gives a wrapper every method of net/http's own, since frameworks assert them unchecked.
type writer struct {
	wrapper
	x      *exchange
	closed func() <-chan bool
}

func (x *exchange) newWriter(ctx context.Context, w wrapper) *writer {
	return &writer{w, x, sync.OnceValue(func() <-chan bool {
		closed := make(chan bool, 1)
		context.AfterFunc(ctx, func() { closed <- true })
		return closed
	})}
}

func (w *writer) beneath() *http.ResponseController { return http.NewResponseController(w.Unwrap()) }

func (w *writer) Flush()                              { _ = w.FlushError() }
func (w *writer) WriteString(s string) (int, error)   { return w.Write([]byte(s)) }
func (w *writer) ReadFrom(r io.Reader) (int64, error) { return io.Copy(w.wrapper, r) }
func (w *writer) CloseNotify() <-chan bool            { return w.closed() }
func (w *writer) SetReadDeadline(t time.Time) error   { return w.beneath().SetReadDeadline(t) }
func (w *writer) SetWriteDeadline(t time.Time) error  { return w.beneath().SetWriteDeadline(t) }
func (w *writer) EnableFullDuplex() error             { return w.beneath().EnableFullDuplex() }

func (w *writer) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	if w.x.resumed != nil { // its client is in the middle of a response
		return nil, nil, errNotResumed
	}
	c, buffered, err := w.beneath().Hijack()
	if err == nil {
		w.x.endEvents()
	}
	return c, buffered, err
}
