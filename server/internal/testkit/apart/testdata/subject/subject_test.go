package subject

import (
	"fmt"
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/apart"
)

func TestMain(m *testing.M) { apart.Main(m) }

func TestOne(t *testing.T)     { act(t) }
func TestAnother(t *testing.T) { act(t) }

func act(t *testing.T) {
	fmt.Println("pid", os.Getpid())
	if os.Getenv("FAILING") == t.Name() {
		t.Fail()
	}
}
