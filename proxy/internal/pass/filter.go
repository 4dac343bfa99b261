package pass

import (
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tidewater/relay/proxy/internal/grip"
)

// proxysOwn are fields that a backend believes, besides Grip-* and Meta-*.
var proxysOwn = []string{"connection-id", "forwarded", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto"}

// Filter keeps a client from speaking for the proxy: the backend trusts whatever is signed.
func Filter(r *http.Request, backend *url.URL) error {
	if r.Method == http.MethodConnect {
		return errors.New("relay-proxy makes no tunnels")
	} else if err := checkTarget(r, backend); err != nil {
		return err
	}
	return filterFields(r.Header)
}

func filterFields(h http.Header) error {
	for name, values := range h {
		switch plain := strings.Map(asCGI, strings.ToLower(name)); {
		case strings.HasPrefix(plain, "grip-") || strings.HasPrefix(plain, "meta-") || slices.Contains(proxysOwn, plain):
			delete(h, name)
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
