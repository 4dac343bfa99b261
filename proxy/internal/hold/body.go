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

var errTooLong = errMalformed.because(errors.New("it is over 4 MiB"))

// readBody reads a response that the proxy must have whole.
func readBody(response *http.Response) ([]byte, error) {
	body, rest, err := readStart(response)
	if rest != nil {
		return nil, errTooLong
	}
	return body, err
}

// readStart returns a rest if the body is over maxResponse. It decompresses it, since events must be parsed, and a stream added to.
func readStart(response *http.Response) (start []byte, rest io.Reader, err error) {
	if start, err = io.ReadAll(io.LimitReader(response.Body, maxResponse+1)); err != nil {
		return nil, nil, classify(err)
	} else if len(start) > 0 {
		start, rest, err = decompress(start, response.Body, strings.Join(response.Header["Content-Encoding"], ", "))
	}
	if err != nil {
		return nil, nil, errMalformed.because(err)
	} else if len(start) <= maxResponse {
		rest = nil
	}
	response.Header.Del("Content-Encoding")
	return start, rest, nil
}

// decompress knows the codings that browsers accept.
func decompress(start []byte, rest io.Reader, coding string) (_ []byte, plain io.Reader, err error) {
	switch packed := io.MultiReader(bytes.NewReader(start), rest); strings.ToLower(coding) {
	case "", "identity":
		return start, rest, nil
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
		return nil, nil, err
	}
	start, err = io.ReadAll(io.LimitReader(plain, maxResponse+1))
	return start, plain, err
}
