package hold

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
)

// readBody reads a response that the proxy must have whole. It decompresses it, since events must be parsed, and a stream added to.
func readBody(response *http.Response) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponse+1))
	if err != nil {
		return nil, classify(err)
	} else if len(body) > 0 && len(body) <= maxResponse {
		body, err = decompress(body, strings.Join(response.Header["Content-Encoding"], ", "))
	}
	if len(body) > maxResponse {
		err = errors.New("it is over 4 MiB")
	}
	if err != nil {
		return nil, errMalformed.because(err)
	}
	response.Header.Del("Content-Encoding")
	return body, nil
}

// decompress knows the codings that browsers accept.
func decompress(body []byte, coding string) (_ []byte, err error) {
	var plain io.Reader
	switch packed := bytes.NewReader(body); strings.ToLower(coding) {
	case "", "identity":
		return body, nil
	case "gzip":
		plain, err = gzip.NewReader(packed)
	case "deflate":
		plain, err = zlib.NewReader(packed)
	case "br":
		plain = brotli.NewReader(packed)
	case "zstd":
		plain, err = zstd.NewReader(packed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(8<<20)) // no goroutines to end, and HTTP's window
	default:
		err = fmt.Errorf("the header Content-Encoding: %.40s is not supported", coding)
	}
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(plain, maxResponse+1))
}
