package knob

import (
	"os"
	"strconv"
	"strings"
)

var m = func() map[string]int {
	r := map[string]int{}
	b, _ := os.ReadFile("/tmp/knobs")
	for _, f := range strings.Fields(string(b)) {
		k, v, _ := strings.Cut(f, "=")
		r[k], _ = strconv.Atoi(v)
	}
	return r
}()

func Get(k string, d int) int {
	if v, ok := m[k]; ok {
		return v
	}
	return d
}
