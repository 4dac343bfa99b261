package guest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"
)

// cacheDir keeps each kernel package, unpacked.
const cacheDir = "/var/cache/relay-lab/kernels"

// metapackages always depend on the newest build of a series. Debian withdraws older ones.
var metapackages = map[string]string{
	"6.1":  "linux-image-amd64",
	"6.12": "linux-image-6.12-amd64",
}

// A Kernel is one of Debian's, unpacked but not installed.
type Kernel struct {
	Release string // as uname -r says
	dir     string
}

func (k Kernel) image() string   { return filepath.Join(k.dir, "boot", "vmlinuz-"+k.Release) }
func (k Kernel) modules() string { return filepath.Join(k.dir, "lib", "modules", k.Release) }

// Fetch returns Debian 12's newest kernel of a series, such as "6.1".
func Fetch(ctx context.Context, series string) (Kernel, error) {
	lock, err := lockCache()
	if err != nil {
		return Kernel{}, err
	}
	defer lock.Close()
	if k, err := fetch(ctx, series); err == nil {
		return k, nil
	}
	// The list of packages may be missing, or name one that is gone.
	if _, err := run(ctx, "", "apt-get", "update", "-qq"); err != nil {
		return Kernel{}, err
	}
	return fetch(ctx, series)
}

// lockCache keeps other tests out until the file is closed, since apt refuses to run beside itself.
func lockCache() (*os.File, error) {
	if err := os.MkdirAll(cacheDir, 0o755); err != nil {
		return nil, err
	}
	dir, err := os.Open(cacheDir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		dir.Close()
		return nil, err
	}
	return dir, nil
}

func fetch(ctx context.Context, series string) (Kernel, error) {
	depends, err := run(ctx, "", "apt-cache", "depends", metapackages[series])
	if err != nil {
		return Kernel{}, err
	}
	found := regexp.MustCompile(`Depends: linux-image-(` + regexp.QuoteMeta(series) + `\.\S+)`).FindStringSubmatch(depends)
	if found == nil {
		return Kernel{}, fmt.Errorf("%s does not lead to Linux %s, as it does on Debian 12 for amd64", metapackages[series], series)
	}
	k := Kernel{Release: found[1], dir: filepath.Join(cacheDir, found[1])}
	if _, err := os.Stat(k.image()); err == nil {
		return k, nil
	}
	return k, k.download(ctx)
}

// download fills a scratch directory first, so that the cache never holds half a kernel.
func (k Kernel) download(ctx context.Context) error {
	scratch, err := os.MkdirTemp(cacheDir, "download")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	const script = `apt-get download -qq -o APT::Sandbox::User=root "linux-image-$0"
		dpkg-deb --extract ./*.deb files
		[ -d files/lib ] || ln -s usr/lib files/lib
		depmod --basedir files "$0"`
	if _, err := run(ctx, scratch, "sh", "-ec", script, k.Release); err != nil {
		return err
	}
	return os.Rename(filepath.Join(scratch, "files"), k.dir)
}

func run(ctx context.Context, dir string, argv ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Stderr, cmd.Env = dir, &stderr, append(os.Environ(), "LC_ALL=C")
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", strings.Join(argv, " "), err, &stderr)
	}
	return string(out), nil
}
