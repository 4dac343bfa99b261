package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/testcert"
)

// The sample has every key of that release, and check.txt is what its own --check printed.
func TestTheSettingsOfAnEarlierReleaseOpenWhole(t *testing.T) {
	secret := filepath.Join(t.TempDir(), "secret")
	check(t, os.WriteFile(secret, []byte("xWq0Jb7mT2uLr9ZcA4dYe6KgN1sVh8PoF3iU5tRaCzMn"), 0o600))
	here := strings.NewReplacer("site.pem", testcert.New(t, "a.test").File, ": secret", ": "+secret)
	sample := func(name string) string {
		text, err := os.ReadFile("testdata/4c1246d1/" + name)
		check(t, err)
		return here.Replace(string(text))
	}
	path := filepath.Join(t.TempDir(), "edge.yaml")
	check(t, os.WriteFile(path, []byte(sample("edge.yaml")), 0o600))
	s, err := load([]string{"--config", path, "--check"})
	check(t, err)
	var got strings.Builder
	if s.describe(&got); got.String() != sample("check.txt") {
		t.Errorf("it has\n%swant\n%s", &got, sample("check.txt"))
	}
	if s.metrics != "127.0.0.1:9301" || s.stopTimeout != time.Minute {
		t.Errorf("metrics is %v, and stop-timeout %v", s.metrics, s.stopTimeout)
	}
}
