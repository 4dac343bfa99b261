package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"
)

// A backend speaks Tidewater over GRIP, so that the same judges can read what the proxy's clients got.
// It answers from a connection's metadata alone, and writes down all that it hears.
type backend struct {
	*round
	*publisher
	server *http.Server
}

// A caller is the backend's account of one client of the proxy.
type caller struct {
	opens    int
	lines    []byte
	doubts   []doubt
	left     instant // when a CLOSE or DISCONNECT came, if one did
	requests []span  // from each request's header until its answer was written
}

// A doubt is the proxy's word that so many events may be missing at that offset in a caller's lines.
type doubt struct{ at, events int }

func (r *round) startBackend() {
	r.backend = &backend{round: r, publisher: newPublisher(r)}
	r.record.callers = map[uint16]*caller{}
	r.backend.listen()
}

func (b *backend) listen() {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /ws/{client}", b.serveEvents)
	mux.HandleFunc("GET /stream/{client}", b.serveStream)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	b.server = server
	b.check(inNamespace(b.lab.Proxy.Netns, func() error {
		listener, err := net.Listen("tcp", b.lab.Proxy.Backend)
		if err == nil {
			go func() { _ = server.Serve(listener) }() // until it is stopped
		}
		return err
	}))
}

// hear changes the account of the client that a request is for.
func (b *backend) hear(request *http.Request, change func(*caller)) {
	port, _ := strconv.ParseUint(request.PathValue("client"), 10, 16)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.record.callers[uint16(port)] == nil {
		b.record.callers[uint16(port)] = new(caller)
	}
	change(b.record.callers[uint16(port)])
}

func (b *backend) serveEvents(w http.ResponseWriter, request *http.Request) {
	from := now()
	defer b.hear(request, func(c *caller) { c.requests = append(c.requests, span{from: from, to: now()}) })
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	if events, err := strconv.Atoi(request.Header.Get("Grip-In-Doubt")); err == nil {
		b.hear(request, func(c *caller) { c.doubts = append(c.doubts, doubt{len(c.lines), events}) })
	}
	var answer bytes.Buffer
	text := func(s string) { fmt.Fprintf(&answer, "TEXT %x\r\n%s\r\n", len(s), s) }
	var state meta
	_, _ = fmt.Sscanf(request.Header.Get("Meta-State"), "%d %x", &state.count, &state.crc) // there is none at first
	for events := bufio.NewReader(bytes.NewReader(body)); ; {
		name, content, err := readEvent(events)
		if err != nil {
			b.expect("X1", errors.Is(err, io.EOF), "the backend got %.200q", body)
			break
		}
		switch name {
		case "OPEN":
			b.hear(request, func(c *caller) { c.opens++ })
			w.Header().Set("Sec-WebSocket-Extensions", "grip")
			answer.WriteString("OPEN\r\n")
		case "TEXT":
			b.hear(request, func(c *caller) { c.lines = append(c.lines, content...) })
			for _, message := range b.obey(request.PathValue("client"), b.gatewayOf(request), &state, content) {
				text(message)
			}
		case "CLOSE", "DISCONNECT":
			b.hear(request, func(c *caller) { c.left = now() })
		}
	}
	w.Header().Set("Set-Meta-State", fmt.Sprintf("%d %x", state.count, state.crc))
	w.Header().Set("Content-Type", "application/websocket-events")
	w.Header().Set("Content-Length", strconv.Itoa(answer.Len()))
	_, _ = w.Write(answer.Bytes()) // its client misses an answer that is lost
	_ = http.NewResponseController(w).Flush()
}

func (b *backend) serveStream(w http.ResponseWriter, request *http.Request) {
	client, topic := request.PathValue("client"), request.FormValue("topic")
	b.hear(request, func(c *caller) { c.opens++ })
	w.Header().Set("Grip-Hold", "stream")
	w.Header().Set("Grip-Channel", topic+", to"+client)
	fmt.Fprintf(w, "SUBBED %s\n", topic)
}

func readEvent(events *bufio.Reader) (name, content string, err error) {
	head, err := events.ReadString('\n')
	name, digits, sized := strings.Cut(strings.TrimSpace(head), " ")
	if !sized {
		return name, "", err
	}
	size, err := strconv.ParseUint(digits, 16, 20)
	if err != nil {
		return "", "", err
	}
	text := make([]byte, size+2)
	_, err = io.ReadFull(events, text)
	return name, string(text[:size]), err
}

// meta is what must travel with a connection for its PONGs to be right.
type meta struct {
	count int
	crc   uint32
}

// obey returns GRIP's messages for one line.
func (b *backend) obey(client, gateway string, state *meta, line string) []string {
	state.count, state.crc = state.count+len(line), crc32.Update(state.crc, crc32.IEEETable, []byte(line))
	control := func(verb, channel string) string { return fmt.Sprintf(`c:{"type":%q,"channel":%q}`, verb, channel) }
	words := append(strings.Fields(line), "", "", "")
	switch name := words[1]; words[0] {
	case "LOGIN":
		return []string{"m:WELCOME " + name + " s" + client + "\n", control("subscribe", "to"+client)}
	case "SUB":
		return []string{"m:SUBBED " + name + "\n", control("subscribe", name)}
	case "UNSUB":
		return []string{control("unsubscribe", name), "m:UNSUBBED " + name + "\n"}
	case "PUB":
		seq := b.publish(name, func(seq int) string { return fmt.Sprintf("MSG %s %d %s\n", name, seq, words[2]) })
		return []string{fmt.Sprintf("m:PUBBED %s %d\n", name, seq)}
	case "PING":
		return []string{fmt.Sprintf("m:PONG %s %s s%s %d %08x\n", name, gateway, client, state.count, state.crc)}
	}
	return []string{"m:ERR unknown\n"}
}

func (b *backend) gatewayOf(request *http.Request) string {
	from, _ := netip.ParseAddrPort(request.RemoteAddr)
	for _, n := range b.lab.Nodes {
		if len(n.Addrs) > 0 && n.Addrs[0] == from.Addr() {
			return n.Name
		}
	}
	return from.String()
}
