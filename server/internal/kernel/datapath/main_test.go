package datapath

import (
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/apart"
)

func TestMain(m *testing.M) { apart.Main(m) }
