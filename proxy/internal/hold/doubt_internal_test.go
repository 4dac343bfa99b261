package hold

import "testing"

// Each change of mind can hold up the clients of a server that ignores Expect, until they are closed.
func TestABackendOfBothKindsChangesAProxysMindOnlyOnce(t *testing.T) {
	var d doubt
	d.begin("/old")
	if d.due("/new") {
		t.Error("it asks another route, whose answer says nothing of that one")
	}
	if !d.due("/old") {
		t.Error("it does not ask that route again")
	}
	d = doubt{}
	d.begin("/old")
	if d.begin("/old"); d.due("/old") {
		t.Error("it asks again, though it has been wrong to")
	}
}
