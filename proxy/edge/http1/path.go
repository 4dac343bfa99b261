package http1

import (
	"strconv"
	"strings"
)

// Paths returns the two ends of how servers read the request's path. A route that takes one and not the other cannot be trusted.
// The strict one undoes only the escapes that mean nothing, such as %61 for a. The loose one undoes all, takes \ for /, and // too.
func (r *Request) Paths() (strict, loose string) {
	strict, _, _ = strings.Cut(r.target, "?")
	for loose = strings.ReplaceAll(r.parsed.URL.Path, `\`, "/"); strings.Contains(loose, "//"); {
		loose = strings.ReplaceAll(loose, "//", "/")
	}
	if !strings.Contains(strict, "%") {
		return strict, loose
	}
	var plain []byte
	for i := 0; i < len(strict); i++ {
		c := strict[i]
		if c == '%' && i+2 < len(strict) {
			if code, _ := strconv.ParseUint(strict[i+1:i+3], 16, 8); isUnreserved(byte(code)) {
				c, i = byte(code), i+2
			}
		}
		plain = append(plain, c)
	}
	return string(plain), loose
}

func isUnreserved(c byte) bool {
	return 'a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9' || strings.IndexByte("-._~", c) >= 0
}

// HasDots reports whether a path has a segment . or .., by which it may leave the route that it begins with.
func HasDots(path string) bool {
	for segment := range strings.SplitSeq(path, "/") {
		if name, _, _ := strings.Cut(segment, ";"); name == "." || name == ".." {
			return true
		}
	}
	return false
}
