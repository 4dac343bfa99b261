package gateway

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/tidewater/relay"
)

func TestAnInputRestsWithNoBufferUnlessALineHasBegun(t *testing.T) {
	var in, other input
	feed := func(in *input, text string) {
		_ = in.fill(io.MultiReader(strings.NewReader(text), iotest.ErrReader(relay.ErrWouldBlock)))
	}
	feed(&in, "PING a\nPI")
	in.next()
	in.rest()
	feed(&other, "LOGIN somebody-else\n")
	feed(&in, "NG b\n")
	if line := string(in.next()); line != "PING b\n" {
		t.Errorf("the line that had begun is %q", line)
	}
	if in.rest(); in.buf != nil || in.count != 14 {
		t.Errorf("at rest it holds %d bytes, and has counted %d; want 0 and 14", cap(in.buf), in.count)
	}
}

func TestRequestsThatCameApartAreCarriedOutTogether(t *testing.T) {
	line := "PUB t " + strings.Repeat("x", 1000) + "\n"
	var in input
	err := in.fill(io.MultiReader(strings.NewReader(line), strings.NewReader(line), iotest.ErrReader(relay.ErrWouldBlock)))
	if !errors.Is(err, relay.ErrWouldBlock) || string(in.pending()) != line+line {
		t.Errorf("%d bytes are pending, with error %v; want both lines", len(in.pending()), err)
	}
}
