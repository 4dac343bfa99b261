package main

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

func TestNoneRemainOnlyIfEveryGatewayHasSaidSo(t *testing.T) {
	for want, p := range map[string]admin.Progress{
		`"remaining":0`:    {},
		`"remaining":null`: {Uncounted: true},
		`"remaining":7`:    {Uncounted: true, Remaining: 7},
	} {
		text, err := json.Marshal(outcomeOf(p, errors.New("it failed")))
		if err != nil || !strings.Contains(string(text), want) || strings.Count(string(text), "remaining") != 1 {
			t.Errorf("got %s and %v, want %s", text, err, want)
		}
	}
}
