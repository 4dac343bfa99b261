package wire

import (
	"context"
	"net/netip"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

const (
	anybody   = fleet.AllRoles
	gateways  = fleet.GatewayRole
	operators = fleet.OperatorRole
)

// callers says who may make each call. One that it lacks is refused to all.
// A host is its own operator, so that it can drain itself for a shutdown.
var callers = map[string]fleet.Roles{
	Agent_Status_FullMethodName:    anybody,
	Agent_Probe_FullMethodName:     anybody,
	Balancer_Survey_FullMethodName: anybody,
	Front_Status_FullMethodName:    anybody,
	Host_Describe_FullMethodName:   anybody,

	Agent_Arrivals_FullMethodName:   gateways,
	Balancer_Current_FullMethodName: gateways,
	Balancer_Reserve_FullMethodName: gateways,
	Balancer_PassOn_FullMethodName:  gateways,
	Planner_Review_FullMethodName:   gateways,

	Relief_Listen_FullMethodName: fleet.FrontRole,

	Balancer_Shed_FullMethodName: operators | gateways, // a gateway only to refill itself, which the balancer checks

	Agent_Drain_FullMethodName:   operators,
	Agent_Move_FullMethodName:    operators,
	Agent_Undrain_FullMethodName: operators,
	Agent_Cancel_FullMethodName:  operators,
	Agent_DryRun_FullMethodName:  operators,
	Agent_Where_FullMethodName:   operators,
	Agent_Find_FullMethodName:    operators,
	Agent_Proxies_FullMethodName: operators,
	Front_Leave_FullMethodName:   operators,
	Host_Order_FullMethodName:    operators,
	Host_Lift_FullMethodName:     operators,
}

// A guard checks each call to the daemon at self.
type guard struct {
	id   *pki.Identity
	self netip.Addr
}

type operatorKey struct{}

// CallerIsOperator reports whether a call comes from an operator, or from this host itself.
func CallerIsOperator(ctx context.Context) bool { return ctx.Value(operatorKey{}) != nil }

func (g guard) admit(ctx context.Context, method string) (context.Context, error) {
	if err := checkVersion(ctx); err != nil {
		return nil, err
	}
	cert, allowed := callerCertificate(ctx), callers[method]
	if allowed == 0 || cert == nil {
		return nil, status.Errorf(codes.PermissionDenied, "nobody may call %s", method)
	}
	if allowed.HasAny(operators) {
		if roles := g.id.Roles(cert); roles.HasAny(operators) || roles != 0 && CallerIs(ctx, g.self) {
			return context.WithValue(ctx, operatorKey{}, true), nil
		}
	}
	if err := g.id.Demand(cert, allowed); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	return ctx, nil
}

func (g guard) call(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	ctx, err := g.admit(ctx, info.FullMethod)
	if err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

func (g guard) stream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	ctx, err := g.admit(stream.Context(), info.FullMethod)
	if err != nil {
		return err
	}
	return handle(server, admitted{stream, ctx})
}

type admitted struct {
	grpc.ServerStream
	ctx context.Context
}

func (a admitted) Context() context.Context { return a.ctx }
