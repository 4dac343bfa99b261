package repair

import (
	"reflect"
	"runtime"
	"strings"
	"testing"
)

const byRepairAlone = "TestByRepairAlone/"

// These tests make fleets of their own, whose sockets are born where they can be. Here they run again with no births.
func TestByRepairAlone(t *testing.T) {
	t.Parallel()
	if !kernelHasBirths() || emulated { // the guest with Linux 6.1 has run them so
		return
	}
	for _, test := range []func(*testing.T){
		TestTwins,
		TestTenThousandMovesInMilliseconds,
		TestTenThousandMovesInMicroseconds,
		TestTenThousandMovesOverdue,
		TestALongFreezeOutlastsTheSocketsTimeouts,
		TestADormantSocketOutlastsTheRetriesOfItsHost,
		TestAMoveLeavesASmallBufferItsWindow,
		TestADiscardedSocketIsOfNoMoreUseThanANewOne,
		TestOwedACKIsSentAfterALongFence,
		TestAnActivatedSocketOutlivesATimerThatBeatsItsClientsAnswer,
		TestTheProbesOfAWaitingSocketReachItsFence,
		TestAnActivatedSocketSendsWithoutAskingForItsWindow,
		TestAnUrgentByteThatWasReadEarlyIsNotOfferedAgain,
		TestTargetWithAnotherUrgentPointerRefuses,
	} {
		name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		t.Run(name[strings.LastIndexByte(name, '.')+1:], test)
	}
}
