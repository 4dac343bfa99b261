package hold

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/publicsuffix"
)

// A browser lets any page open a WebSocket with its visitor's credentials. So the proxy applies the rule that the browser
// does to other requests: the backend's answer must name that page's origin, and allow credentials.

// checkOrigin takes a handshake, and the headers of the answer to its OPEN.
func checkOrigin(r *http.Request, answer http.Header) error {
	origin := r.Header.Get("Origin")
	allowed := answer.Get("Access-Control-Allow-Origin") == origin && answer.Get("Access-Control-Allow-Credentials") == "true"
	if origin == "" || !hasCredentials(r.Header) || allowed {
		return nil
	} else if page, err := url.Parse(origin); err == nil && page.Host != "" && site(page) == site(&url.URL{Host: r.Host}) {
		return nil
	}
	return errOtherSite.because(fmt.Errorf("to admit %.100q at %.100q, answer OPEN with that origin in Access-Control-Allow-Origin, and Access-Control-Allow-Credentials: true", origin, r.Host))
}

// hasCredentials looks for those that a browser adds by itself.
func hasCredentials(h http.Header) bool {
	scheme, _, _ := strings.Cut(strings.ToLower(h.Get("Authorization")), " ")
	return h.Get("Cookie") != "" || slices.Contains([]string{"basic", "digest", "negotiate", "ntlm"}, scheme)
}

// site is the same for hosts that may share cookies.
func site(u *url.URL) string {
	host := strings.ToLower(u.Hostname())
	if domain, err := publicsuffix.EffectiveTLDPlusOne(host); err == nil && net.ParseIP(host) == nil {
		return domain
	}
	return host
}
