package gateway

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/tidewater/relay"
)

func TestRequestsThatCameApartAreCarriedOutTogether(t *testing.T) {
	line := "PUB t " + strings.Repeat("x", 1000) + "\n"
	var in input
	err := in.fill(io.MultiReader(strings.NewReader(line), strings.NewReader(line), iotest.ErrReader(relay.ErrWouldBlock)))
	if !errors.Is(err, relay.ErrWouldBlock) || string(in.pending()) != line+line {
		t.Errorf("%d bytes are pending, with error %v; want both lines", len(in.pending()), err)
	}
}
