package servertls

import (
	"os"
	"testing"

	"github.com/tidewater/relay/proxy/internal/testcert"
)

func TestAChainThatIsCutShortIsRefused(t *testing.T) {
	file := testcert.New(t, "first").File
	text, err := os.ReadFile(file)
	check(t, err)
	check(t, os.WriteFile(file, append(text, text[:100]...), 0o600))
	if _, err := Load(Files{file, file}); err == nil {
		t.Error("its first certificate would be served alone")
	}
}
