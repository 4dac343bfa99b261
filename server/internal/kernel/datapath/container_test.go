package datapath

import (
	"cmp"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

func TestTheHoldOpensWhereSysctlsCannotBeWritten(t *testing.T) {
	ns := netnstest.New(t)
	ns.Do(func() error {
		runtime.LockOSThread() // once more, so that the thread ends with its mounts
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return err
		}
		if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
			return err
		}
		err := cmp.Or(unix.Mount("/proc/sys", "/proc/sys", "", unix.MS_BIND, ""), unix.Mount("", "/proc/sys", "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
		if err != nil {
			return err
		}
		tap, err := openTAP(nil)
		if err == nil {
			t.Cleanup(func() { tap.close() })
		}
		return err
	})
	if link := ns.Run("ip", "-details", "link", "show", tapName); !strings.Contains(link, "addrgenmode none") {
		t.Errorf("the device would be given an IPv6 address: %s", link)
	}
}

func TestNoMarkThatAFirewallSeesHasKubeProxysBits(t *testing.T) {
	const masquerade, drop = 0x4000, 0x8000
	for _, mark := range []int{MarkDial, MarkSearch, MarkRehearsal, markTrial, markMarker} {
		if mark&(masquerade|drop) != 0 {
			t.Errorf("kube-proxy would act on the mark %#x", mark)
		}
	}
}
