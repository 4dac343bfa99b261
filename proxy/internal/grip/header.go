package grip

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A Stream is the backend's instruction to keep a response open.
type Stream struct {
	Channels  []string
	KeepAlive *KeepAlive
}

// Instruct applies a response's GRIP headers to it. It returns nil if the response is not to be held.
func Instruct(r *http.Response) (*Stream, error) {
	h := r.Header
	contentType, _ := parameterized(h.Get("Content-Type"))
	switch {
	case r.StatusCode == http.StatusSwitchingProtocols:
		return nil, errors.New("it switches protocols")
	case strings.EqualFold(contentType, "application/grip-instruct"):
		return nil, errors.New("application/grip-instruct is not supported; use the Grip-* headers")
	case h["Grip-Link"] != nil:
		return nil, errors.New("the header Grip-Link is not supported")
	case h["Grip-Hold"] != nil && h.Get("Grip-Hold") != "stream":
		return nil, fmt.Errorf("the header Grip-Hold: %.40s is not supported", h.Get("Grip-Hold"))
	}
	s, err := parseStream(h)
	if err = errors.Join(err, setStatus(r)); err != nil {
		return nil, err
	}
	expose(h)
	return s, nil
}

func parseStream(h http.Header) (_ *Stream, err error) {
	s, held := &Stream{}, h["Grip-Hold"] != nil
	for _, element := range elements(h, "Grip-Channel") {
		name, parameters := parameterized(element)
		if _, filtered := parameters["filter"]; filtered {
			return nil, errFilters
		} else if held && parameters["prev-id"] != "" {
			return nil, errPrevID
		} else if err := checkChannel(name); err != nil {
			return nil, err
		}
		s.Channels = append(s.Channels, name)
	}
	if !held {
		return nil, nil
	} else if value := h.Get("Grip-Keep-Alive"); value != "" {
		if s.KeepAlive, err = parseKeepAlive(value); err != nil {
			return nil, fmt.Errorf("the header Grip-Keep-Alive: %.60s: %w", value, err)
		}
	}
	return s, nil
}

func setStatus(r *http.Response) (err error) {
	status := r.Header.Get("Grip-Status")
	if status == "" {
		return nil
	}
	code, reason, _ := strings.Cut(status, " ")
	if r.StatusCode, err = strconv.Atoi(code); err != nil || r.StatusCode < 200 || r.StatusCode > 999 {
		return fmt.Errorf("the header Grip-Status: %.40s is not a final status", status)
	}
	if r.Status = fmt.Sprint(r.StatusCode, " ", cmp.Or(reason, http.StatusText(r.StatusCode))); IsBodiless(r.StatusCode) {
		_ = r.Body.Close()
		r.Body = http.NoBody
	}
	return nil
}

// IsBodiless reports whether a response with this status ends with its head.
func IsBodiless(status int) bool {
	return status == http.StatusNoContent || status == http.StatusNotModified
}

// expose keeps only the headers that Grip-Expose-Headers names, if it names any, and those without which the body could not be read.
func expose(h http.Header) {
	if names := elements(h, "Grip-Expose-Headers"); len(names) > 0 {
		names = append(names, "Content-Length", "Content-Encoding")
		maps.DeleteFunc(h, func(name string, _ []string) bool {
			return !slices.ContainsFunc(names, func(exposed string) bool { return strings.EqualFold(exposed, name) })
		})
	}
}

func parseKeepAlive(value string) (*KeepAlive, error) {
	text, parameters := parameterized(value)
	seconds, err := strconv.ParseInt(cmp.Or(parameters["timeout"], "0"), 10, 32)
	if err != nil || text == "" {
		return nil, errors.New("it needs content, and its timeout must be whole seconds")
	}
	m := Message{Binary, []byte(text)}
	switch parameters["format"] {
	case "", "raw":
	case "cstring":
		m.Content, err = unescape(text)
	case "base64":
		m.Content, err = base64.StdEncoding.DecodeString(text)
	default:
		err = errors.New("its format is unknown")
	}
	if err != nil {
		return nil, err
	}
	return newKeepAlive(m, int32(seconds), parameters["mode"])
}

var escape = regexp.MustCompile(`\\(x[[:xdigit:]]{2}|[\\nrt])?`)

func unescape(text string) (plain []byte, err error) {
	plain = escape.ReplaceAllFunc([]byte(text), func(e []byte) []byte {
		c, _, _, bad := strconv.UnquoteChar(string(e), 0)
		if bad != nil {
			err = errors.New(`its only escapes are \\, \n, \r, \t and \xHH`)
		}
		return []byte{byte(c)}
	})
	return plain, err
}

// Extension reports whether a backend that accepts a WebSocket will send control messages, and what then begins its others.
func Extension(h http.Header) (messagePrefix string, enabled bool) {
	for _, element := range elements(h, "Sec-WebSocket-Extensions") {
		if name, parameters := parameterized(element); name == "grip" {
			if prefix, given := parameters["message-prefix"]; given {
				return prefix, true
			}
			return "m:", true
		}
	}
	return "", false
}

// DropHeaders removes from a response what the backend meant for the proxy alone.
func DropHeaders(h http.Header) {
	maps.DeleteFunc(h, func(name string, _ []string) bool {
		return strings.HasPrefix(name, "Grip-") || strings.HasPrefix(name, "Set-Meta-")
	})
}

// DropSocketHeaders is DropHeaders for an answer to OPEN.
func DropSocketHeaders(h http.Header) {
	DropHeaders(h)
	maps.DeleteFunc(h, func(name string, _ []string) bool {
		return name == "Keep-Alive-Interval" || name == "Content-Bytes-Accepted"
	})
}
