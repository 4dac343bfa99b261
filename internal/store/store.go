// Package store keeps the fleet's layout, members and claims in etcd. It is on
// neither the path of a packet nor that of a freeze.
//
//	/relay/steering/layout                     the fleet's Layout; written once
//	/relay/steering/members/gateways/NAME      its latest incarnation
//	/relay/steering/members/fronts/NAME
//	/relay/steering/holdings/ADDR/INCARNATION  written by that incarnation alone
//	/relay/steering/barrier                    fronts answer a write to it in progress/
//	/relay/fronts/progress/NAME                the last barrier that it applied
//	/relay/fronts/evicted/NAME                 the router sends it no packets
//	/relay/fronts/router                       written with every change to evicted/
//	/relay/fronts/testimony/NAME               the gates that it finds silent
//	/relay/present/NAME                        leased: the gateway's agent is in touch
//	/relay/succession                          written with every inheritance
package store

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/tidewater/relay/internal/wire"
)

// ClientPort is where a store serves unless its address says otherwise.
const ClientPort = 2379

const (
	steeringPrefix  = "/relay/steering/"
	layoutKey       = steeringPrefix + "layout"
	membersPrefix   = steeringPrefix + "members/"
	gatewaysPrefix  = membersPrefix + "gateways/"
	frontsPrefix    = membersPrefix + "fronts/"
	holdingsPrefix  = steeringPrefix + "holdings/"
	barrierKey      = steeringPrefix + "barrier"
	progressPrefix  = "/relay/fronts/progress/"
	evictedPrefix   = "/relay/fronts/evicted/"
	routerKey       = "/relay/fronts/router"
	testimonyPrefix = "/relay/fronts/testimony/"
	presentPrefix   = "/relay/present/"
	successionKey   = "/relay/succession"
)

// requestTimeout is short, because the next try goes to another store.
const requestTimeout = 2 * time.Second

// ErrConflict says that a write lost a race. Read again, then try again.
var ErrConflict = errors.New("the store changed meanwhile")

// A Store is a connection to etcd.
type Store struct {
	client *clientv3.Client
}

// Connect returns at once; requests wait for the connection. Each endpoint is
// a host, with or without a port.
func Connect(endpoints []string, config *tls.Config, dial wire.Dialer) (*Store, error) {
	urls := make([]string, len(endpoints))
	for i, endpoint := range endpoints {
		if addr, err := netip.ParseAddr(endpoint); err == nil {
			endpoint = netip.AddrPortFrom(addr, ClientPort).String()
		}
		urls[i] = "https://" + endpoint
	}
	client, err := clientv3.New(clientv3.Config{
		Endpoints:            urls,
		TLS:                  config,
		DialOptions:          dial.Options(),
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: requestTimeout,
		MaxCallSendMsgSize:   MaxRequestSize,
		Logger:               zap.NewNop(),
	})
	if err != nil {
		return nil, fmt.Errorf("connect to the store: %w", err)
	}
	return &Store{client}, nil
}

// MaxRequestSize has room for one gateway to hold, and intend to move, 2^20 buckets.
const MaxRequestSize = 16 << 20

// Close ends the connection.
func (s *Store) Close() error { return s.client.Close() }

// txn runs ops at one revision if every condition holds, or returns ErrConflict.
func (s *Store) txn(ctx context.Context, conditions []clientv3.Cmp, ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	resp, err := s.client.Txn(ctx).If(conditions...).Then(ops...).Commit()
	if err != nil {
		return nil, fmt.Errorf("the store did not answer: %w", err)
	}
	if !resp.Succeeded {
		return nil, ErrConflict
	}
	return resp, nil
}

// unchanged holds if key was last written at revision, where 0 means that it is absent.
func unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

func getPrefix(prefix string, options ...clientv3.OpOption) clientv3.Op {
	return clientv3.OpGet(prefix, append(options, clientv3.WithPrefix())...)
}

func putJSON(key string, v any) clientv3.Op {
	value, err := json.Marshal(v)
	if err != nil {
		panic(err) // only this package's own types come here
	}
	return clientv3.OpPut(key, string(value))
}

// Retry calls try until it succeeds or ctx ends, and then returns its last error.
func Retry(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(100 * time.Millisecond):
		}
	}
}
