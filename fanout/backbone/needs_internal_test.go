package backbone

import "testing"

func TestOnlyAClusterNeedsANewerNATS(t *testing.T) {
	for version, fit := range map[string]bool{"2.11.17": false, "2.12.0": false, "2.12.15": true, "2.15.3-RC.1": true, "3.0.0": true} {
		if err := checkReplicated("a", version, 3); (err == nil) != fit || checkReplicated("a", version, 1) != nil {
			t.Errorf("%s: %v", version, err)
		}
	}
}
