package servertls

import (
	"bytes"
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

func TestLinesMayEndWithCRAlone(t *testing.T) {
	file := testcert.New(t, "first").File
	text, err := os.ReadFile(file)
	check(t, err)
	check(t, os.WriteFile(file, bytes.ReplaceAll(text, []byte("\n"), []byte("\r")), 0o600))
	_, err = Load(Files{file, file})
	check(t, err)
	_, err = LoadAuthorities(file)
	check(t, err)
	if secret := "one\rtwo"; string(Clean([]byte(secret))) != secret {
		t.Error("a secret that is not PEM has been changed")
	}
}
