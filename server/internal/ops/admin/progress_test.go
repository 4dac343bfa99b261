package admin

import "testing"

func TestADrainThatIsFoundAgainIsCountedOnce(t *testing.T) {
	var last Progress
	watch := asOne(func(p Progress) { last = p })
	watch(Progress{ID: "first", Moved: 10, Remaining: 90})
	watch(Progress{ID: "first", Moved: 30, Remaining: 70})
	watch(Progress{ID: "second", Moved: 0, Remaining: 70})
	watch(Progress{ID: "second", Moved: 65, Remaining: 5})
	if last.Moved != 95 || last.Remaining != 5 {
		t.Errorf("it ended with %+v", last)
	}
}
