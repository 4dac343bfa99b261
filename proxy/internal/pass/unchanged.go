package pass

import (
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"

	"github.com/tidewater/relay/proxy/internal/grip"
)

// net/http tidies what it sends: it escapes paths afresh, names itself, and guesses types. This file undoes that.

var origin = regexp.MustCompile(`^[^/?]*://[^/?]*/?`)

// Target returns the path and query as the client wrote them, or "*".
func Target(r *http.Request) string {
	if r.URL.IsAbs() {
		return origin.ReplaceAllLiteralString(r.RequestURI, "/")
	}
	return r.RequestURI
}

// Forward names the client, and puts back what ReverseProxy drops. This proxy asks for no authorization, so that is the backend's.
func Forward(pr *httputil.ProxyRequest) {
	pr.SetXForwarded()
	if values := pr.In.Header["Proxy-Authorization"]; values != nil {
		pr.Out.Header["Proxy-Authorization"] = values
	}
}

var unsafeInPath = regexp.MustCompile(`[^-\w.~!$&'()*+,;=:@/%\[\]]+`)

// Address sends out to backend, with target after the backend's own path.
func Address(out *http.Request, backend *url.URL, target string) {
	if target != "*" {
		target = strings.TrimSuffix(backend.EscapedPath(), "/") + target
	}
	out.URL = &url.URL{Scheme: backend.Scheme, Host: backend.Host, Opaque: target}
	if strings.HasPrefix(target, "//") { // which Opaque would take for a host
		u := out.URL
		u.RawPath, u.RawQuery, u.ForceQuery = strings.Cut(target, "?")
		u.Opaque, u.RawPath = "", unsafeInPath.ReplaceAllStringFunc(u.RawPath, url.PathEscape) // or %2F would become a slash
		u.Path, _ = url.PathUnescape(u.RawPath)                                                // the server has checked it
	}
	// Under its usual name only the first is sent, and if there is none, Go's own.
	if agents := out.Header["User-Agent"]; len(agents) == 0 {
		out.Header.Set("User-Agent", "")
	} else if len(agents) > 1 {
		out.Header["user-agent"] = agents[1:]
	}
}

// Unchanged returns a writer for the backend's response to r. It takes out GRIP's headers, and adds none.
func Unchanged(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	return unchanged{w, clientOf(r), r.ProtoAtLeast(1, 1)}
}

type unchanged struct {
	http.ResponseWriter
	client  *client
	interim bool // the client knows of 1xx; another would take that for the response
}

func (w unchanged) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w unchanged) WriteHeader(status int) {
	h := w.Header()
	grip.DropHeaders(h)
	h["Content-Type"], h["Date"] = h.Values("Content-Type"), h.Values("Date") // a key with no value stops net/http's own
	if status == http.StatusNotModified {
		h["content-type"], h["content-length"] = h["Content-Type"], h["Content-Length"] // it drops them under their usual names
	}
	if w.client.await(); status < http.StatusOK {
		defer w.client.taking.Stop()
	}
	if status >= http.StatusOK || w.interim {
		w.ResponseWriter.WriteHeader(status)
	}
}

// hideTrailers takes GRIP's fields out of those that a response announces, and of those that it ends with.
func hideTrailers(response *http.Response) {
	grip.DropHeaders(response.Trailer)
	response.Body = trailedBody{response.Body, response}
}

type trailedBody struct {
	io.ReadCloser
	response *http.Response
}

// Close is where ReverseProxy takes the trailers to be complete.
func (b trailedBody) Close() error {
	err := b.ReadCloser.Close()
	grip.DropHeaders(b.response.Trailer)
	return err
}
