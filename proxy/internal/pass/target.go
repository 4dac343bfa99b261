package pass

import (
	"errors"
	"net/http"
	"net/url"
	"strings"
)

// checkTarget keeps a request beneath the backend's path. It refuses rather than mends, since the backend gets a target as it came.
func checkTarget(r *http.Request, backend *url.URL) error {
	switch target := Target(r); {
	case target == "*" && r.Method == http.MethodOptions:
	case r.URL.Opaque != "" || !strings.HasPrefix(target, "/"):
		return errors.New("the request's target is not a path")
	case strings.Trim(backend.Path, "/") != "" && climbs(target):
		return errors.New("the request's path leads above /")
	}
	return nil
}

// climbs reports whether any server could take target to go above its root. Servers differ in what they decode, and in
// what ends a segment. So each spelling of ".." goes up, and only a plain slash goes down.
func climbs(target string) bool {
	path, _, _ := strings.Cut(target, "?")
	depth := 0
	for segment := range strings.SplitSeq(path, "/") {
		plain, err := url.PathUnescape(segment)
		up, down := 0, 0
		for part := range strings.FieldsFuncSeq(plain, func(r rune) bool { return r == '/' || r == '\\' }) {
			if end := strings.IndexAny(part, ";?#\x00"); end >= 0 {
				part = part[:end]
			}
			if part = strings.TrimSpace(part); part == ".." {
				up++
			} else if part != "." && part != "" {
				down = 1
			}
		}
		if depth -= up; err != nil || depth < 0 {
			return true
		} else if up == 0 {
			depth += down
		}
	}
	return false
}
