package embedded

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// No sign of life may outlast the certificate that gave it by more than longestLease, in seconds.
// So a node can use and renew only its own leases, which any member knows by the high half of their IDs.
const longestLease = 60

// A leaseOwner is one certificate, for as long as it keeps its roles.
type leaseOwner struct {
	cert  *x509.Certificate
	roles fleet.Roles
}

// mark leaves an ID positive, and never zero.
func (o leaseOwner) mark() int64 {
	sum := sha256.Sum256(append(slices.Clip(o.cert.RawTBSCertificate), byte(o.roles)))
	return int64(binary.BigEndian.Uint32(sum[:])>>1 | 1)
}

func (o leaseOwner) owns(id int64) bool { return id>>32 == o.mark() }

// name chooses the ID of a new lease.
func (o leaseOwner) name(grant *pb.LeaseGrantRequest) error {
	if grant.TTL > longestLease {
		return fmt.Errorf("a node's lease lasts at most %d s", longestLease)
	} else if grant.ID != 0 {
		return errors.New("a node may not choose its lease's ID")
	}
	grant.ID = o.mark()<<32 | int64(rand.Uint32())
	return nil
}

// ownRenewals has etcd answer that another's lease is gone. A daemon whose certificate has changed then takes a new one.
type ownRenewals struct {
	grpc.ServerStream
	owner leaseOwner
}

func (s ownRenewals) RecvMsg(m any) error {
	err := s.ServerStream.RecvMsg(m)
	if r, ok := m.(*pb.LeaseKeepAliveRequest); ok && !s.owner.owns(r.ID) {
		r.ID = int64(lease.NoLease)
	}
	return err
}
