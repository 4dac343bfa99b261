package embedded

import (
	"crypto/x509"
	"fmt"
	"net/http"
	"sync"

	"github.com/tidewater/relay/server/internal/control/pki"
)

// issueDates has the date of the newest certificate that each holder has shown at the door. A revocation must be
// no earlier, and the clock of the host that revokes may be behind that of the host that issued it.
type issueDates struct {
	mu     sync.Mutex
	latest map[string]int64
}

func (d *issueDates) note(cert *x509.Certificate) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.latest == nil {
		d.latest = map[string]int64{}
	}
	for _, holder := range pki.Holders(cert) {
		d.latest[holder] = max(d.latest[holder], pki.IssuedAt(cert).Unix())
	}
}

func (d *issueDates) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	d.mu.Lock()
	date := d.latest[r.URL.Query().Get("holder")]
	d.mu.Unlock()
	fmt.Fprint(w, date)
}
