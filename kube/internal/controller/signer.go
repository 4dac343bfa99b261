package controller

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	certificates "k8s.io/api/certificates/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/kube/internal/names"
	"github.com/tidewater/relay/server/kube/internal/plan"
)

// A holder is whom a certificate is for. It comes from what the API server says of the requester, and never from the request.
type holder struct {
	name  string
	roles fleet.Roles
	addr  netip.Addr
}

// errNotYet leaves a request waiting, since the informers may be behind.
var errNotYet = errors.New("its pod, or the address of its node, has yet to be seen")

func (c *controller) syncRequests(ctx context.Context, s *cluster) (err error) {
	for _, r := range s.requests {
		if r.Spec.SignerName == names.Signer && len(r.Status.Certificate) == 0 && !has(r, certificates.CertificateDenied) && !has(r, certificates.CertificateFailed) {
			err = errors.Join(err, c.answer(ctx, s, r.DeepCopy()))
		}
	}
	return err
}

func has(r *certificates.CertificateSigningRequest, verdict certificates.RequestConditionType) bool {
	return slices.ContainsFunc(r.Status.Conditions, func(c certificates.CertificateSigningRequestCondition) bool { return c.Type == verdict })
}

// answer goes by its own judgement, even if somebody else has approved r.
func (c *controller) answer(ctx context.Context, s *cluster, r *certificates.CertificateSigningRequest) error {
	requests := c.api.CertificatesV1().CertificateSigningRequests()
	note := func(verdict certificates.RequestConditionType, message string) (err error) {
		r.Status.Conditions = append(r.Status.Conditions, certificates.CertificateSigningRequestCondition{
			Type: verdict, Status: core.ConditionTrue, Reason: "RelayController", Message: message,
		})
		r, err = requests.UpdateApproval(ctx, r.Name, r, meta.UpdateOptions{})
		return err
	}
	var chain []byte
	h, err := c.holderOf(s, r)
	if err == nil {
		chain, err = c.authority.Sign(r.Spec.Request, h.roles, h.name, h.addr)
	}
	switch approved := has(r, certificates.CertificateApproved); {
	case errors.Is(err, errNotYet):
		return nil
	case err != nil && approved:
		return note(certificates.CertificateFailed, err.Error())
	case err != nil:
		return note(certificates.CertificateDenied, err.Error())
	case !approved:
		if err := note(certificates.CertificateApproved, fmt.Sprintf("for %s at %v, as %v", h.name, h.addr, h.roles)); err != nil {
			return err
		}
	}
	r.Status.Certificate = chain
	_, err = requests.UpdateStatus(ctx, r, meta.UpdateOptions{})
	return err
}

func (c *controller) holderOf(s *cluster, r *certificates.CertificateSigningRequest) (holder, error) {
	account := "system:serviceaccount:" + c.Namespace + ":"
	if r.Spec.Username != account+names.NodeAccount && r.Spec.Username != account+names.StoreAccount {
		return holder{}, fmt.Errorf("%s is not the account of a node or of the store", r.Spec.Username)
	}
	uids := r.Spec.Extra["authentication.kubernetes.io/pod-uid"]
	if len(uids) != 1 {
		return holder{}, errors.New("the token is not bound to a pod")
	}
	i := slices.IndexFunc(s.pods, func(p *core.Pod) bool { return string(p.UID) == uids[0] })
	if i < 0 {
		return holder{}, errNotYet
	}
	pod := s.pods[i]
	if r.Spec.Username == account+names.StoreAccount {
		addr, isMember := c.store[pod.Name]
		if !isMember {
			return holder{}, fmt.Errorf("%s is not a pod of the store", pod.Name)
		}
		return holder{pod.Name, fleet.StoreRole, addr}, nil
	}
	node := s.Nodes[pod.Spec.NodeName]
	if node == nil || !plan.AddrOf(node).IsValid() {
		return holder{}, errNotYet
	} else if !plan.IsMember(node) {
		return holder{}, fmt.Errorf("%s has not been admitted to the fleet", node.Name)
	}
	return holder{node.Name, fleet.GatewayRole | fleet.FrontRole, plan.AddrOf(node)}, nil
}
