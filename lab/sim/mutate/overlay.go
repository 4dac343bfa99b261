package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
)

// switchSource is added to each package that has mutations.
const switchSource = `package %s

import (
	"os"
	"strconv"
)

var mutationOn, _ = strconv.Atoi(os.Getenv("RELAY_MUTATION"))
`

// An insertion opens or closes the switch around one site.
type insertion struct {
	offset int
	rank   int // at one offset, sites close from the inside out, and then open from the outside in
	text   string
}

func insertions(m *mutation, s site) []insertion {
	before, after := "if mutationOn != %d { ", " }"
	switch m.change {
	case alwaysTrue:
		before, after = "(mutationOn == %d || (", "))"
	case alwaysFalse:
		before, after = "(mutationOn != %d && (", "))"
	}
	const far = 1 << 30
	size := 2 * (s.end - s.start)
	if s.statement {
		size++
	}
	return []insertion{{s.start, far - size, fmt.Sprintf(before, m.number)}, {s.end, size, after}}
}

func insert(source []byte, all []insertion) (out []byte) {
	slices.SortFunc(all, func(a, b insertion) int { return cmp.Or(a.offset-b.offset, a.rank-b.rank) })
	done := 0
	for _, in := range all {
		out = append(append(out, source[done:in.offset]...), in.text...)
		done = in.offset
	}
	return append(out, source[done:]...)
}

// build numbers the mutations, and leaves in dir the test programs that have them all.
func build(dir string, mutations []*mutation) error {
	sites, err := locate(mutations)
	if err != nil {
		return err
	}
	packages, edits, files := []string{simPackage}, map[string][]insertion{}, map[string][]byte{}
	for i, m := range mutations {
		m.number = i + 1
		for _, s := range sites[m] {
			edits[s.file] = append(edits[s.file], insertions(m, s)...)
			files[filepath.Join(filepath.Dir(s.file), "mutation.go")] = fmt.Appendf(nil, switchSource, m.pkg)
		}
		if m.test != "" && !slices.Contains(packages, pathOf(m.pkg)) {
			packages = append(packages, pathOf(m.pkg))
		}
	}
	for name, all := range edits {
		source, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		files[name] = insert(source, all)
	}
	overlay, err := writeOverlay(dir, files)
	if err != nil {
		return err
	}
	compile := exec.Command("go", append([]string{"test", "-c", "-vet=off", "-overlay", overlay, "-o", dir + "/"}, packages...)...)
	if out, err := compile.CombinedOutput(); err != nil {
		return fmt.Errorf("building the mutations: %w\n%s", err, out)
	}
	return nil
}

func writeOverlay(dir string, files map[string][]byte) (string, error) {
	replace := map[string]string{}
	for name, content := range files {
		replace[name] = filepath.Join(dir, strconv.Itoa(len(replace))+"_"+filepath.Base(name))
		if err := os.WriteFile(replace[name], content, 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	name := filepath.Join(dir, "overlay.json")
	return name, os.WriteFile(name, overlay, 0o600)
}
