package controller

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/kube/internal/names"
	"github.com/tidewater/relay/server/kube/internal/node"
)

// enrolSelf makes this pod an operator, for the controller and for "kubectl exec ... relay status".
func (c *controller) enrolSelf(ctx context.Context) (_ *admin.Client, err error) {
	if c.authority, err = c.loadAuthority(ctx); err != nil {
		return nil, err
	}
	if c.store, err = node.FindStore(ctx, c.api, c.Namespace); err != nil {
		return nil, err
	}
	issue := func() error { return c.authority.IssueFor(pki.Lifetime, fleet.OperatorRole, names.CertsDir, c.Pod) }
	if err := issue(); err != nil {
		return nil, err
	}
	go wait.UntilWithContext(ctx, func(context.Context) {
		if err := issue(); err != nil {
			slog.Error("cannot renew the controller's certificate", "error", err)
		}
	}, 24*time.Hour)
	if err := node.WriteSettings(names.CertsDir, map[string]any{"store": node.Endpoints(c.store)}); err != nil {
		return nil, err
	}
	id, err := pki.Load(names.CertsDir)
	if err != nil {
		return nil, err
	}
	return admin.Connect(node.Endpoints(c.store), id, nil)
}

// loadAuthority makes one for a new fleet only. A second would cut every node off from the first's.
func (c *controller) loadAuthority(ctx context.Context) (*pki.Authority, error) {
	secrets := c.api.CoreV1().Secrets(c.Namespace)
	secret, err := secrets.Get(ctx, names.AuthoritySecret, meta.GetOptions{})
	if apierrors.IsNotFound(err) {
		if _, err := c.api.CoreV1().ConfigMaps(c.Namespace).Get(ctx, names.FleetConfigMap, meta.GetOptions{}); err == nil {
			return nil, fmt.Errorf("the fleet's authority is gone: restore the Secret %s", names.AuthoritySecret)
		} else if !apierrors.IsNotFound(err) {
			return nil, err
		}
		if secret, err = newAuthority(); err != nil {
			return nil, err
		}
		if _, err = secrets.Create(ctx, secret, meta.CreateOptions{}); apierrors.IsAlreadyExists(err) {
			secret, err = secrets.Get(ctx, names.AuthoritySecret, meta.GetOptions{}) // the other controller's
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the Secret %s: %w", names.AuthoritySecret, err)
	}
	return openAuthority(secret)
}

// newAuthority returns a Secret with the files of "relay certs authority".
func newAuthority() (*core.Secret, error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	secret := &core.Secret{ObjectMeta: meta.ObjectMeta{Name: names.AuthoritySecret}, Data: map[string][]byte{}}
	return secret, inScratch(func(dir string) error {
		dir = filepath.Join(dir, "authority")
		if err := authority.Save(dir); err != nil {
			return err
		}
		files, err := os.ReadDir(dir)
		for i := 0; err == nil && i < len(files); i++ {
			secret.Data[files[i].Name()], err = os.ReadFile(filepath.Join(dir, files[i].Name()))
		}
		return err
	})
}

func openAuthority(secret *core.Secret) (authority *pki.Authority, err error) {
	err = inScratch(func(dir string) (err error) {
		for name, text := range secret.Data {
			if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
				return err
			}
		}
		authority, err = pki.OpenAuthority(dir)
		return err
	})
	return authority, err
}

// inScratch lends use a private directory. The chart keeps /tmp in memory.
func inScratch(use func(dir string) error) error {
	dir, err := os.MkdirTemp("", "relay-kube-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	return use(dir)
}
