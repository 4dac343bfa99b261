package wire

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// eachCall visits every call in this package's .proto files.
func eachCall(visit func(service, method string)) {
	protoregistry.GlobalFiles.RangeFilesByPackage(File_relay_proto.Package(), func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			for s, j := file.Services().Get(i), 0; j < s.Methods().Len(); j++ {
				visit(string(s.FullName()), string(s.Methods().Get(j).Name()))
			}
		}
		return true
	})
}

func TestEveryCallIsInTheTable(t *testing.T) {
	eachCall(func(service, method string) {
		if callers["/"+service+"/"+method] == 0 {
			t.Errorf("rights.go does not say who may call %s.%s, so nobody can", service, method)
		}
	})
}

func TestEachRoleIsRefusedWhatIsNotItsOwn(t *testing.T) {
	self, other := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	issue := func(roles fleet.Roles, addr netip.Addr) *pki.Identity {
		dir := t.TempDir()
		issued := authority.IssueFor(pki.Lifetime, roles, dir, "somebody", addr)
		id, err := pki.Load(dir)
		if issued != nil || err != nil {
			t.Fatal(issued, err)
		}
		return id
	}
	agent := issue(fleet.GatewayRole, self)
	server := NewServer(agent, self)
	answer := func(_ any, stream grpc.ServerStream) error { return stream.SendMsg(&Empty{}) }
	services, paths := map[string][]grpc.StreamDesc{}, map[string]string{}
	offer := func(service, method string) {
		services[service] = append(services[service], grpc.StreamDesc{StreamName: method, Handler: answer, ServerStreams: true})
		paths[service[strings.LastIndex(service, ".")+1:]+"."+method] = "/" + service + "/" + method
	}
	eachCall(offer)
	offer("later", "Unlisted")
	for name, streams := range services {
		server.RegisterService(&grpc.ServiceDesc{ServiceName: name, Streams: streams}, nil)
	}
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(ln) }()
	defer server.Stop()
	dial := func(context.Context, string) (net.Conn, error) { return net.Dial("tcp", ln.Addr().String()) }
	call := func(pool *Pool, method string) error {
		return pool.Call(self, func(c grpc.ClientConnInterface) error {
			return c.Invoke(t.Context(), paths[method], &Empty{}, &Empty{})
		})
	}

	const (
		reports = "Agent.Status Agent.Probe Balancer.Survey Front.Status Host.Describe"
		orders  = " Agent.Drain Agent.Move Agent.Undrain Agent.Cancel Agent.DryRun Agent.Where Agent.Find Agent.Proxies" +
			" Balancer.Shed Front.Leave Host.Order Host.Lift"
		handoffs = " Agent.Deliver Agent.Arrivals Balancer.Current Balancer.Reserve Balancer.PassOn Balancer.Shed Planner.Review"
	)
	for who, c := range map[string]struct {
		id  *pki.Identity
		may string
	}{
		"an operator":     {issue(fleet.OperatorRole, other), reports + orders},
		"the host itself": {issue(fleet.FrontRole, self), reports + orders + " Relief.Listen"},
		"a gateway":       {issue(fleet.GatewayRole, other), reports + handoffs},
		"a front":         {issue(fleet.FrontRole, other), reports + " Relief.Listen"},
		"a store":         {issue(fleet.StoreRole, other), reports},
	} {
		pool := NewPool(c.id, dial)
		defer pool.Close()
		for method := range paths {
			want := codes.PermissionDenied
			if slices.Contains(strings.Fields(c.may), method) {
				want = codes.OK
			}
			if err := call(pool, method); status.Code(err) != want {
				t.Errorf("%s called %s: got %v, want %v", who, method, err, want)
			}
		}
	}

	fronts := NewFrontPool(issue(fleet.OperatorRole, other), dial)
	defer fronts.Close()
	if err := call(fronts, "Front.Status"); err == nil || !strings.Contains(err.Error(), "has the role gateway, and this takes front") {
		t.Errorf("a gateway's certificate at a front's port: %v", err)
	}
}
