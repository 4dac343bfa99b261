package relayws

import (
	"crypto/sha1"
	"encoding/base64"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// keyGUID is mixed into the client's key (RFC 6455, section 1.3).
const keyGUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"

func (u *upgrader) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	onPath := u.config.Path == "" || r.URL.Path == u.config.Path
	switch {
	case onPath && hasToken(r.Header, "Upgrade", "websocket"):
		u.upgrade(w, r)
	case u.config.Handler != nil:
		u.config.Handler.ServeHTTP(w, r)
	case onPath:
		refuse(w, http.StatusUpgradeRequired)
	default:
		refuse(w, http.StatusNotFound)
	}
}

func (u *upgrader) upgrade(w http.ResponseWriter, r *http.Request) {
	facts, status := u.negotiate(r)
	if status != http.StatusSwitchingProtocols {
		refuse(w, status)
		return
	}
	e := r.Context().Value(exchangeKey{}).(*exchange)
	_, buffered, err := http.NewResponseController(w).Hijack()
	if err == nil {
		early, _ := buffered.Peek(buffered.Reader.Buffered())
		e.Unread(early)
		_, err = io.WriteString(e, acceptance(r.Header.Get("Sec-WebSocket-Key"), facts.subprotocol))
	}
	if err != nil {
		_ = e.Close()
		return
	}
	e.finish(&Conn{inner: e.Conn, config: u.config, facts: facts})
}

// negotiate vets an upgrade (RFC 6455, section 4.2.1), and returns the status to answer with.
func (u *upgrader) negotiate(r *http.Request) (facts, int) {
	key, err := base64.StdEncoding.DecodeString(r.Header.Get("Sec-WebSocket-Key"))
	switch {
	case r.Method != http.MethodGet:
		return facts{}, http.StatusMethodNotAllowed
	case !r.ProtoAtLeast(1, 1), !hasToken(r.Header, "Connection", "upgrade"), r.ContentLength != 0,
		err != nil, len(key) != 16, len(r.Header.Values("Sec-WebSocket-Key")) != 1:
		return facts{}, http.StatusBadRequest
	case r.Header.Get("Sec-WebSocket-Version") != "13":
		return facts{}, http.StatusUpgradeRequired
	case !u.config.CheckOrigin(r):
		return facts{}, http.StatusForbidden
	}
	f := facts{requestURI: strings.Clone(r.RequestURI), subprotocol: u.chooseSubprotocol(r)}
	if u.config.Authorize != nil {
		if f.user, err = u.config.Authorize(r); err != nil {
			return facts{}, http.StatusForbidden
		}
	}
	return f, http.StatusSwitchingProtocols
}

func (u *upgrader) chooseSubprotocol(r *http.Request) string {
	offered := tokens(r.Header, "Sec-WebSocket-Protocol")
	for _, subprotocol := range u.config.Subprotocols {
		if slices.Contains(offered, subprotocol) {
			return subprotocol
		}
	}
	return ""
}

func acceptance(key, subprotocol string) string {
	digest := sha1.Sum([]byte(key + keyGUID))
	response := "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
		"Sec-WebSocket-Accept: " + base64.StdEncoding.EncodeToString(digest[:]) + "\r\n"
	if subprotocol != "" {
		response += "Sec-WebSocket-Protocol: " + subprotocol + "\r\n"
	}
	return response + "\r\n"
}

func refuse(w http.ResponseWriter, status int) {
	switch status {
	case http.StatusUpgradeRequired:
		w.Header().Set("Upgrade", "websocket")
		w.Header().Set("Sec-WebSocket-Version", "13")
	case http.StatusMethodNotAllowed:
		w.Header().Set("Allow", http.MethodGet)
	}
	http.Error(w, http.StatusText(status), status)
}

// sameOrigin stops other sites' pages from connecting with a visitor's cookies.
func sameOrigin(r *http.Request) bool {
	origin := r.Header.Get("Origin")
	if origin == "" {
		return true
	}
	parsed, err := url.Parse(origin)
	return err == nil && strings.EqualFold(parsed.Host, r.Host)
}

func hasToken(h http.Header, name, token string) bool {
	return slices.ContainsFunc(tokens(h, name), func(t string) bool { return strings.EqualFold(t, token) })
}

func tokens(h http.Header, name string) (all []string) {
	for _, value := range h.Values(name) {
		for token := range strings.SplitSeq(value, ",") {
			all = append(all, strings.TrimSpace(token))
		}
	}
	return all
}
