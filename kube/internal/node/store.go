package node

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"

	"github.com/tidewater/relay/server/kube/internal/names"
)

// FindStore returns the address of each member's Service. It uses no DNS, which a drain may be evicting.
func FindStore(ctx context.Context, api kubernetes.Interface, namespace string) (map[string]netip.Addr, error) {
	members := map[string]netip.Addr{}
	for _, name := range names.StoreMembers {
		service, err := api.CoreV1().Services(namespace).Get(ctx, name, meta.GetOptions{})
		if err == nil {
			members[name], err = netip.ParseAddr(service.Spec.ClusterIP)
		}
		if err != nil {
			return nil, fmt.Errorf("find the store: %w", err)
		}
	}
	return members, nil
}

// Endpoints returns the members as the setting "store" lists them.
func Endpoints(members map[string]netip.Addr) (all []string) {
	for _, addr := range members {
		all = append(all, addr.String())
	}
	slices.Sort(all)
	return all
}

// ServeStore runs this pod's member, with its data in dir, until ctx ends.
func (p Pod) ServeStore(ctx context.Context, certs, dir string) error {
	c, err := newChild(dir)
	if err != nil {
		return err
	}
	members, err := FindStore(ctx, p.API, p.Namespace)
	if err != nil {
		return err
	}
	command := []string{"relay", "store", "--certs", certs, "--data-dir", dir + "/data", "--run-dir", dir, "--name", p.Name, "--listen", p.Addr.String()}
	for name, addr := range members {
		command = append(command, "--member", name+"="+addr.String())
	}
	p.Addr = members[p.Name]
	if err := p.Enrol(ctx, certs); err != nil {
		return err
	}
	go p.Renew(ctx, certs)
	if err := c.start(append(command, "--addr", p.Addr.String())); err != nil {
		return err
	}
	if err := c.markReady(); err != nil {
		return err
	}
	select {
	case err := <-c.exited:
		return errors.Join(errors.New("the store's member has exited"), err)
	case <-ctx.Done():
		return c.stop()
	}
}
