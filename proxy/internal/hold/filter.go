package hold

import (
	"errors"
	"net/http"
	"strings"

	"github.com/tidewater/relay/proxy/internal/grip"
)

// filter keeps a client from speaking for the proxy: the backend trusts whatever is signed.
func filter(r *http.Request) error {
	if r.Method == http.MethodConnect {
		return errors.New("relay-proxy makes no tunnels")
	}
	for name, values := range r.Header {
		switch plain := strings.Map(asCGI, strings.ToLower(name)); {
		case strings.HasPrefix(plain, "grip-") || strings.HasPrefix(plain, "meta-") || plain == "connection-id":
			delete(r.Header, name)
		case plain != "content-type" && plain != "accept": // some libraries know events by either
		case strings.Contains(strings.ToLower(strings.Join(values, ",")), grip.EventsType):
			return errors.New("only the proxy may send " + grip.EventsType)
		}
	}
	return nil
}

// asCGI makes all punctuation alike, as some servers do.
func asCGI(r rune) rune {
	if 'a' <= r && r <= 'z' || '0' <= r && r <= '9' {
		return r
	}
	return '-'
}
