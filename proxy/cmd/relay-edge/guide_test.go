package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater/relay/proxy/internal/testcert"
)

func TestTheGuidesTranslationsAreGoodSettings(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/guides/edge.md")
	check(t, err)
	_, translations, _ := strings.Cut(string(guide), "## 2. Translate")
	translations = regexp.MustCompile(`/etc/relay/\w+\.pem`).ReplaceAllString(translations, testcert.New(t, "a.test").File)
	translations = strings.ReplaceAll(translations, "/var/log/relay", t.TempDir())
	files := regexp.MustCompile("(?s)```yaml\n(.*?)```").FindAllStringSubmatch(translations, -1)
	if len(files) != 3 {
		t.Fatal("the guide has", len(files))
	}
	for _, file := range files {
		if got := described(t, file[1], "--check"); !strings.Contains(got, " -> ") {
			t.Error(got)
		}
	}
}
