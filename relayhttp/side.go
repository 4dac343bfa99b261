package relayhttp

import (
	"context"
	"net"
	"net/http"
)

// A sideServer is a copy of the application's server, which is shut down at another time than that. It is also its own listener.
type sideServer struct {
	server *http.Server
	addr   net.Addr
	conns  chan net.Conn
	closed event
}

func (l *listener) newSideServer(adjust func(*http.Server)) *sideServer {
	s := l.server
	h := &sideServer{addr: l.Addr(), conns: make(chan net.Conn), closed: newEvent(), server: &http.Server{
		Handler: s.Handler, ConnContext: s.ConnContext, ConnState: s.ConnState, ErrorLog: s.ErrorLog,
		ReadTimeout: s.ReadTimeout, ReadHeaderTimeout: s.ReadHeaderTimeout, WriteTimeout: s.WriteTimeout, IdleTimeout: s.IdleTimeout,
		MaxHeaderBytes: s.MaxHeaderBytes, HTTP2: s.HTTP2, DisableGeneralOptionsHandler: s.DisableGeneralOptionsHandler,
		BaseContext: func(net.Listener) context.Context { return l.base },
	}}
	adjust(h.server)
	go func() { _ = h.server.Serve(h) }()
	return h
}

func (h *sideServer) Addr() net.Addr { return h.addr }

func (h *sideServer) Close() error {
	h.closed.happen()
	return nil
}

func (h *sideServer) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed.Done():
		return nil, net.ErrClosed
	}
}
