package doctor

import (
	"path/filepath"
	"testing"
)

// The doctor is given the new files. The daemons go on with the old, as they do if they may not read the new.
func TestARenewalThatADaemonHasNotTakenUp(t *testing.T) {
	c := open(t, 1)
	for _, node := range []string{"gw1", "front1"} {
		dir, own := t.TempDir(), filepath.Join(c.Dir(), "nodes", node, "certs")
		relay, addr := filepath.Join(c.Options().BinDir, "relay"), c.MustStatus().Node(node).Addrs[0].String()
		c.sh(node, "cd "+dir+"; "+relay+" certs authority ca; "+relay+" certs issue --authority ca "+node+"="+addr+
			"; cp -r "+own+" second; cat ca/ca.pem >>second/ca.pem")
		c.expect(on(node, "--certs", dir+"/second"), "failed renewal", "other authorities")
		c.expect(on(node, "--certs", dir+"/"+node), "failed renewal, failed store", "another certificate")
	}
}
