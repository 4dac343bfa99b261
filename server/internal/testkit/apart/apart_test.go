package apart

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestEachTestHasAProcessAndAnyFailureCounts(t *testing.T) {
	for _, failing := range []string{"", "TestAnother"} {
		cmd := exec.Command("go", "test", "-v", "./testdata/subject")
		cmd.Env = append(os.Environ(), "FAILING="+failing)
		out, err := cmd.CombinedOutput()
		said := string(out)
		if pids := regexp.MustCompile(`pid \d+`).FindAllString(said, -1); len(pids) != 2 || pids[0] == pids[1] {
			t.Errorf("two tests did not run once each, in two processes:\n%s", said)
		}
		if want := failing != ""; (err != nil) != want || strings.Contains(said, "--- FAIL: TestAnother") != want {
			t.Errorf("with %q failing: %v\n%s", failing, err, said)
		}
	}
}
