package roll_test

import (
	"strings"
	"testing"
)

func TestAResumedRollKeepsItsReserveIfItsHostIsServingAgain(t *testing.T) {
	r := start(t, `[ $(wc -l < hooks) != 1 ]`)
	if _, err := r.run(); err == nil || len(r.hooks()) != 1 {
		t.Fatalf("it ran the hooks of %q, and ended with: %v", r.hooks(), err)
	}
	r.check(r.Admin().Undrain(t.Context(), r.hooks()[0]))
	reserve := r.Reserve
	r.Reserve = func(gateways int) int { return gateways }
	if _, err := r.run(); err == nil || !strings.Contains(err.Error(), "--reserve") || len(r.hooks()) != 1 {
		t.Fatalf("resumed, it had run the hooks of %q, and ended with: %v", r.hooks(), err)
	}
	r.Reserve = reserve
	if result, err := r.run(); err != nil || len(result.Patched) != 3 {
		t.Errorf("with room, it ended with %+v: %v", result, err)
	}
	r.expectEveryConnection()
}
