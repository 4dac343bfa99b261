package pki_test

import (
	"bytes"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidewater/relay/server/internal/control/pki"
)

func rewrite(t *testing.T, path string, change func([]byte) []byte) {
	t.Helper()
	if err := os.WriteFile(path, change(must(os.ReadFile(path))), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestFilesFromWindowsAreReadAsTheCleanOnes(t *testing.T) {
	for name, save := range map[string]func([]byte) []byte{
		"a mark": func(b []byte) []byte { return append([]byte("\ufeff"), b...) },
		"CRLF":   func(b []byte) []byte { return bytes.ReplaceAll(b, []byte("\n"), []byte("\r\n")) },
		"UTF-16": func(b []byte) []byte {
			return must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(b))
		},
	} {
		ca, dir, kept := must(pki.NewAuthority()), t.TempDir(), filepath.Join(t.TempDir(), "ca")
		clean := issue(t, ca, dir, "a")
		must(0, ca.Save(kept))
		for _, path := range slices.Concat(must(filepath.Glob(dir+"/*")), must(filepath.Glob(kept+"/*"))) {
			rewrite(t, path, save)
		}
		if id, err := pki.Load(dir); err != nil || !id.Certificate().Equal(clean.Certificate()) || id.AuthorityExpiry().IsZero() {
			t.Errorf("a member's, with %s: %v", name, err)
		}
		if _, err := pki.OpenAuthority(kept); err != nil {
			t.Errorf("an authority's, with %s: %v", name, err)
		}
	}
}

func TestASecondAuthorityIsTrustedOrRefusedButNeverSkipped(t *testing.T) {
	other := t.TempDir()
	second := issue(t, must(pki.NewAuthority()), other, "b")
	for joint, isRead := range map[string]bool{"\ufeff": true, "\r\n": true, "  ": false} {
		dir := t.TempDir()
		issue(t, must(pki.NewAuthority()), dir, "a")
		rewrite(t, filepath.Join(dir, pki.CAFile), func(b []byte) []byte {
			return slices.Concat(b, []byte(joint), must(os.ReadFile(filepath.Join(other, pki.CAFile))))
		})
		id, err := pki.Load(dir)
		if isRead && err == nil {
			_, err = second.Certificate().Verify(x509.VerifyOptions{Roots: id.Client().RootCAs})
		}
		if isRead != (err == nil) || !isRead && !strings.Contains(err.Error(), "ca.pem has a damaged") {
			t.Errorf("after %q: %v", joint, err)
		}
	}
}
