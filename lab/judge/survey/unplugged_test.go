package survey

import "testing"

func TestASocketThatHasMovedAwayIsNotListed(t *testing.T) {
	const served = "ESTAB 0 0 203.0.113.1:7000 198.19.1.1:40000\nESTAB 0 0 203.0.113.1%eth0:7000 198.19.1.1:40001\n"
	const left = "ESTAB 0 0 203.0.113.1%if2147483647:7000 198.19.1.1:40002\n0 0 [2001:db8::1]%if2147483647:7000 [2001:db8::2]:40003\n"
	if got := WithoutUnplugged(left + served + left); got != served {
		t.Errorf("these are listed:\n%s", got)
	}
}
