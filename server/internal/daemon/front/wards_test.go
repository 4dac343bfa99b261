package front

import "testing"

func TestAFrontThatReturnsIsToldAtOnce(t *testing.T) {
	off := missedAgain(0, true)
	if back := missedAgain(off, false); off >= tellAfter || back < tellAfter {
		t.Errorf("it has missed %d calls while off, and %d when back; it is told after %d", off, back, tellAfter)
	}
}
