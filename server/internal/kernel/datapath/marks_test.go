package datapath

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// A front and a gate may share a link, where each sees the other's clones.
func TestNoTwoMarksAreTheSame(t *testing.T) {
	definition, names := regexp.MustCompile(`#define (MARK_\w+) (\w+)`), map[string]string{}
	files, _ := filepath.Glob("bpf/*.[ch]")
	for _, file := range files {
		text, err := os.ReadFile(file)
		must(t, err)
		for _, m := range definition.FindAllStringSubmatch(string(text), -1) {
			if other := names[m[2]]; other != "" {
				t.Errorf("%s and %s are both %s", other, m[1], m[2])
			}
			names[m[2]] = m[1]
		}
	}
}

func TestASocketKnowsItsBirthOnAHostThatIsAFrontToo(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.openFront()
	f.gateway.serveEcho(flow4.Service)
	echo(t, f.client.dial(flow4), 1, func() {})
	await(t, "its birth to be noted", func() (noted bool) {
		f.gateway.Do(func() error { noted = f.gate.socketBirth(flow4) != 0; return nil })
		return noted
	})
}
