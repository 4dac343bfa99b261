package install

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestRemovingThePackageLetsItsUndrainRunAgain(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("../../../deploy/debian/prerm")
	check(t, err)
	standIns := strings.NewReplacer("/run/systemd/system", "/", "deb-systemd-invoke", "echo", "systemctl", "echo", "runuser", "true")
	out, err := exec.CommandContext(t.Context(), "sh", "-c", standIns.Replace(string(script)), "prerm", "remove").Output()
	if check(t, err); !regexp.MustCompile(`stop .*relay-undrain`).Match(out) {
		t.Errorf("the unit stays active:\n%s", out)
	}
}
