package main

import "testing"

func TestAStopResetsNobodyUnlessItIsGivenALimit(t *testing.T) {
	s, err := load([]string{"--listen", ":80", "--backend", "a:1"})
	if check(t, err); s.stopTimeout != 0 {
		t.Error("it would after", s.stopTimeout)
	}
}
