package endings

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"
)

// startBackend runs the same application for the proxy. Its state travels as metadata, and its download is published.
func (w *world) startBackend() (stop func()) {
	var ln net.Listener
	w.check(w.Enter("backbone", func() (err error) {
		ln, err = net.Listen("tcp", w.proxy.Backend)
		return err
	}))
	server := &http.Server{Handler: http.HandlerFunc(w.serveEvents), ReadHeaderTimeout: patience}
	go func() { _ = server.Serve(ln) }()
	return func() { _ = server.Shutdown(context.Background()) }
}

func (w *world) serveEvents(out http.ResponseWriter, r *http.Request) {
	id, _ := strconv.Atoi(r.URL.Path[1:])
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	s, gateway := w.story(id), w.gateways[from.Addr()]
	var at progress
	_ = json.Unmarshal([]byte(r.Header.Get("Meta-State")), &at) // there is none at first
	var answer bytes.Buffer
	say := func(name string, content []byte) {
		fmt.Fprintf(&answer, "%s %x\r\n%s\r\n", name, len(content), content)
	}
	for in := bufio.NewReader(r.Body); ; {
		name, content, err := readEvent(in)
		if err != nil {
			break
		}
		switch name {
		case "OPEN":
			out.Header().Set("Sec-WebSocket-Extensions", "grip")
			answer.WriteString("OPEN\r\n")
			say("TEXT", fmt.Appendf(nil, `c:{"type":"subscribe","channel":"%d"}`, id))
		case "BINARY":
			s.hear(gateway, w.isDrained(gateway), &at, content)
			if s.ending != serverCloses {
				say("BINARY", append([]byte("m:"), s.bytes('o', at.Written, len(content))...))
				at.Written += len(content)
			}
			if at.Read == len(s.input) && s.ending == serverCloses {
				w.publish(id, s.bytes('o', at.Written, s.download))
				say("CLOSE", []byte("\x03\xe8"))
				at.Written += s.download
			} else if at.Read == len(s.input) {
				say("BINARY", append([]byte("m:"), s.bytes('o', at.Written, s.download)...))
				at.Written += s.download
			}
			s.note(func() { s.server.progress = at })
		default:
			s.note(func() { s.server.finished = true })
		}
	}
	time.Sleep(s.pause)
	state, _ := json.Marshal(at)
	out.Header().Set("Set-Meta-State", string(state))
	_, _ = out.Write(answer.Bytes())
}

func readEvent(in *bufio.Reader) (name string, content []byte, err error) {
	line, err := in.ReadString('\n')
	name, digits, sized := strings.Cut(strings.TrimSpace(line), " ")
	if !sized {
		return name, nil, err
	}
	size, _ := strconv.ParseUint(digits, 16, 20)
	content = make([]byte, size+2)
	_, err = io.ReadFull(in, content)
	return name, content[:size], err
}

func (w *world) publish(channel int, content []byte) {
	body, _ := json.Marshal(map[string]any{"items": []any{map[string]any{"channel": fmt.Sprint(channel), "ws-message": map[string]any{"content-bin": content}}}})
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return w.Dial(ctx, addr) }}
	response, err := (&http.Client{Transport: transport}).Post(w.proxy.PublishURL+"/publish", "application/json", bytes.NewReader(body))
	if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
		w.violate("publishing failed: %v %v", response, err)
	}
}
