package doctor

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

func TestAListThatMixesTwoStoresIsFound(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	ours, stray := storetest.Start(t, authority), storetest.Start(t, authority)
	e := &exam{Config: Config{Stores: []string{ours.Addr(), stray.Addr()}}, ctx: t.Context()}
	if e.id, err = pki.Load(ours.Certs); err != nil {
		t.Fatal(err)
	}
	if f := e.checkStore(); f.Status == OK || !strings.Contains(f.Detail, store.ErrTwoStores.Error()) || !strings.Contains(f.Detail, stray.Addr()) {
		t.Errorf("it found %+v", f)
	}
}
