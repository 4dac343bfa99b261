package relayws

import (
	"crypto/sha1"
	"encoding/base64"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// keyGUID is mixed into the client's key (RFC 6455, section 1.3).
const keyGUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"

func (u *handshaker) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	onPath := u.config.Path == "" || r.URL.Path == u.config.Path
	switch {
	case onPath && hasToken(r.Header, "Upgrade", "websocket"):
		u.upgrade(w, r)
	case u.config.Handler != nil:
		r.Context().Value(exchangeKey{}).(*exchange).serve(u.config.Handler, w, r)
	case onPath:
		refuse(w, http.StatusUpgradeRequired)
	default:
		refuse(w, http.StatusNotFound)
	}
}

func (u *handshaker) upgrade(w http.ResponseWriter, r *http.Request) {
	e := r.Context().Value(exchangeKey{}).(*exchange)
	if uriTooLong(r, e.Conn) {
		refuse(w, http.StatusRequestURITooLong)
		return
	}
	facts, status := u.config.negotiate(r)
	if status != http.StatusSwitchingProtocols {
		refuse(w, status)
		return
	}
	_, buffered, err := http.NewResponseController(w).Hijack()
	if err == nil {
		early, _ := buffered.Peek(buffered.Reader.Buffered())
		e.Unread(early)
		_, err = io.WriteString(e, acceptance(r, facts, nil))
	}
	if err != nil {
		_ = e.Close()
		return
	}
	e.finish(&Conn{inner: e.Conn, config: u.config, facts: facts})
}

// uriTooLong reports whether r's URI, which travels in every state, would leave too little room for the rest.
func uriTooLong(r *http.Request, c relay.Conn) bool {
	return len(r.RequestURI) > layer.Base(c).MaxState()/4
}

// negotiate vets an upgrade (RFC 6455, section 4.2.1), and returns the status to answer with.
func (c *Config) negotiate(r *http.Request) (facts, int) {
	key, err := base64.StdEncoding.DecodeString(r.Header.Get("Sec-WebSocket-Key"))
	switch {
	case r.Method != http.MethodGet:
		return facts{}, http.StatusMethodNotAllowed
	case !r.ProtoAtLeast(1, 1), !hasToken(r.Header, "Connection", "upgrade"), r.ContentLength != 0,
		err != nil, len(key) != 16, len(r.Header.Values("Sec-WebSocket-Key")) != 1:
		return facts{}, http.StatusBadRequest
	case r.Header.Get("Sec-WebSocket-Version") != "13", !hasToken(r.Header, "Upgrade", "websocket"):
		return facts{}, http.StatusUpgradeRequired
	case !c.CheckOrigin(r):
		return facts{}, http.StatusForbidden
	}
	f := facts{requestURI: strings.Clone(r.RequestURI), subprotocol: c.chooseSubprotocol(r), deflate: c.Compress && offersDeflate(r.Header)}
	if c.Authorize != nil {
		if f.user, err = c.Authorize(r); err != nil {
			return facts{}, http.StatusForbidden
		}
	}
	return f, http.StatusSwitchingProtocols
}

func (c *Config) chooseSubprotocol(r *http.Request) string {
	offered := tokens(r.Header, "Sec-WebSocket-Protocol")
	for _, subprotocol := range c.Subprotocols {
		if slices.Contains(offered, subprotocol) {
			return subprotocol
		}
	}
	return ""
}

func acceptance(r *http.Request, f facts, more http.Header) string {
	digest := sha1.Sum([]byte(r.Header.Get("Sec-WebSocket-Key") + keyGUID))
	var response strings.Builder
	response.WriteString("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
		"Sec-WebSocket-Accept: " + base64.StdEncoding.EncodeToString(digest[:]) + "\r\n")
	if f.subprotocol != "" {
		response.WriteString("Sec-WebSocket-Protocol: " + f.subprotocol + "\r\n")
	}
	if f.deflate {
		response.WriteString("Sec-WebSocket-Extensions: " + deflateAgreed + "\r\n")
	}
	_ = more.WriteSubset(&response, ownHeaders) // a Builder cannot fail
	return response.String() + "\r\n"
}

// ownHeaders are not the application's to set in an acceptance.
var ownHeaders = map[string]bool{
	"Upgrade": true, "Connection": true, "Content-Length": true, "Transfer-Encoding": true,
	"Sec-Websocket-Accept": true, "Sec-Websocket-Protocol": true, "Sec-Websocket-Extensions": true,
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
