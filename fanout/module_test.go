package fanout_test

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

// The proxy has none of Relay's other modules. The rest come from this host's cache, or its usual proxy.
func TestAProgramGetsTheModuleWithNoReplace(t *testing.T) {
	t.Parallel()
	const module, version = "github.com/tidewater/relay/fanout", "v0.0.1"
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	read := func(path string) []byte {
		data, err := os.ReadFile(path)
		must(err)
		return data
	}
	var zipped bytes.Buffer
	archive := zip.NewWriter(&zipped)
	must(fs.WalkDir(os.DirFS("."), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := archive.Create(module + "@" + version + "/" + path)
		if err == nil {
			_, err = file.Write(read(path))
		}
		return err
	}))
	must(archive.Close())
	dir, release := t.TempDir(), "proxy/"+module+"/@v/"+version
	must(os.CopyFS(dir, fstest.MapFS{
		release + ".zip":  {Data: zipped.Bytes()},
		release + ".mod":  {Data: read("go.mod")},
		release + ".info": {Data: []byte(`{"Version":"` + version + `"}`)},
		"user/go.mod":     {Data: []byte("module user\nrequire " + module + " " + version + "\ngo 1.24\n")},
		"user/main.go":    {Data: []byte("package main\nimport _ \"" + module + "/backbone\"\nfunc main() {}\n")},
	}))
	settings, err := exec.Command("go", "env", "GOMODCACHE", "GOPROXY", "GOROOT").Output()
	must(err)
	env := strings.Split(string(settings), "\n")
	list := exec.CommandContext(t.Context(), filepath.Join(env[2], "bin", "go"), "list", "-deps", ".")
	list.Dir = filepath.Join(dir, "user")
	list.Env = append(list.Environ(), "GOWORK=off", "GOSUMDB=off", "GOTOOLCHAIN=local", "GOFLAGS=-mod=mod -modcacherw -buildvcs=false",
		"GOMODCACHE="+filepath.Join(dir, "cache"), "GOPROXY=file://"+dir+"/proxy,file://"+env[0]+"/cache/download,"+env[1])
	if out, err := list.CombinedOutput(); err != nil || !bytes.Contains(out, []byte(module+"/lobby\n")) {
		t.Fatalf("%v: %s", err, out)
	}
}
