package install

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestThePackageStaysOnAStoresHostThatCannotBeSpared(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("../../../deploy/debian/prerm")
	check(t, err)
	const standIns = `systemctl() { echo "$@"; case "$*" in "is-active --quiet relay-store.service") ;; is-*) false ;; esac; }; runuser() { $SPARE; }` + "\n"
	prerm := strings.NewReplacer("/run/systemd/system", "/", "deb-systemd-invoke", "echo", "timeout", "echo").Replace(string(script))
	for _, spare := range []string{"true", "false"} {
		out, err := exec.CommandContext(t.Context(), "env", "SPARE="+spare, "sh", "-c", standIns+prerm, "prerm", "remove").Output()
		if want := spare == "true"; (err == nil) != want || strings.Contains(string(out), "disable") != want {
			t.Errorf("spare is %s: %v: %s", spare, err, out)
		}
	}
}
