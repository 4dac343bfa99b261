package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestClientGoMovesNoOtherModulesVersion(t *testing.T) {
	root, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	goCommand := func(workspace string, args ...string) []string {
		cmd := exec.CommandContext(t.Context(), "go", args...)
		cmd.Dir, cmd.Env, cmd.Stderr = root, append(os.Environ(), "GOWORK="+workspace), os.Stderr
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("go %v: %v", args, err)
		}
		return slices.Compact(slices.Sorted(slices.Values(strings.Fields(string(out)))))
	}
	whole, without := filepath.Join(root, "go.work"), filepath.Join(t.TempDir(), "go.work")
	others := slices.DeleteFunc(goCommand(whole, "list", "-m", "-f", "{{.Dir}}"), func(dir string) bool { return dir == filepath.Join(root, "kube") })
	goCommand(without, append([]string{"work", "init"}, others...)...)

	const versions = "{{with .Module}}{{.Path}}@{{.Version}}{{end}}"
	used := goCommand(whole, "list", "-deps", "-f", versions, "work")
	for _, module := range goCommand(without, "list", "-deps", "-f", versions, "work") {
		if !slices.Contains(used, module) {
			t.Errorf("without kube/go.mod the others use %s, and with it another version", module)
		}
	}
}
