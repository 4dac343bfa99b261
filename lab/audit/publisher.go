package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// A publisher makes one of GRIP's publish calls at a time, so the log's order is that of its own numbers.
// Each has one item. That makes the backend slow at busy times, and a move must then wait for it.
type publisher struct {
	round  *round
	client *http.Client

	calling sync.Mutex
	seq     int
}

func newPublisher(r *round) *publisher {
	dial := func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		err = inNamespace(r.lab.Proxy.Netns, func() (err error) {
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
			return err
		})
		return conn, err
	}
	return &publisher{round: r, client: &http.Client{Timeout: time.Minute, Transport: &http.Transport{DialContext: dial}}}
}

// publish returns the message's number, once a call has taken it.
func (p *publisher) publish(channel string, content func(seq int) string) int {
	p.calling.Lock()
	defer p.calling.Unlock()
	p.seq++
	format := map[string]string{"content": content(p.seq)}
	p.call(map[string]any{"channel": channel, "formats": map[string]any{"ws-message": format, "http-stream": format}})
	return p.seq
}

func (p *publisher) call(item any) {
	body, _ := json.Marshal(map[string]any{"items": []any{item}}) // they are only strings
	defer func(from instant) {
		if now()-from > promisedStall/4 {
			p.round.note("%.3f-%.3f a slow publish call", from.Seconds(), now().Seconds())
		}
	}(now())
	response, err := p.client.Post(p.round.lab.Proxy.PublishURL+"/publish/", "application/json", bytes.NewReader(body))
	if p.round.expect("X2", err == nil, "publishing at %v: %v", now(), err); err == nil {
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		p.round.expect("X2", response.StatusCode == http.StatusOK, "publishing at %v: %s %s", now(), response.Status, text)
	}
}
