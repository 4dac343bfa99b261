// Package textfile reads what an operator has saved, on any system.
package textfile

import (
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A byte order mark is in the middle of two files that were joined.
var plain = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u00a0", " ", "\ufeff", "")

// Decode returns UTF-8 with Unix's line ends, and with plain spaces for those that came from a web page.
func Decode(saved []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), saved) // it replaces what it cannot decode
	return []byte(plain.Replace(string(text)))
}

// Read reads a file and decodes it.
func Read(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	return Decode(saved), err
}
