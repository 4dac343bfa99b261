package wire

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/version"
)

// Every call says in a header which versions its caller speaks.
const (
	versionHeader = "relay-wire"
	versionFormat = "%d-%d"
)

// introduction adds the header, as gRPC's credentials for each call.
type introduction map[string]string

func introduce() grpc.DialOption {
	speaks := version.Wire
	return grpc.WithPerRPCCredentials(introduction{versionHeader: fmt.Sprintf(versionFormat, speaks.Oldest, speaks.Newest)})
}

func (i introduction) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return i, nil
}

func (introduction) RequireTransportSecurity() bool { return true }

// checkVersion refuses a caller that has no version in common with this build.
func checkVersion(ctx context.Context) error {
	var theirs version.Span
	for _, text := range metadata.ValueFromIncomingContext(ctx, versionHeader) {
		if _, err := fmt.Sscanf(text, versionFormat, &theirs.Oldest, &theirs.Newest); err != nil {
			return status.Errorf(codes.InvalidArgument, "%s is %q: %v", versionHeader, text, err)
		}
	}
	if err := version.Wire.Meet("the caller", theirs); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}

// ThisBuild describes a daemon that has pinned those members as its fleet's.
func ThisBuild(pinned fleet.Members) *Build {
	encode := func(v version.Fleet) *Versions { return &Versions{Wire: v.Wire, Records: v.Records} }
	return &Build{Name: version.Build(), Newest: encode(version.Newest()), Pinned: encode(pinned.Versions), KeySerial: pinned.Keys.Serial}
}

// DecodeVersions takes nil for versions that are not known.
func DecodeVersions(v *Versions) version.Fleet {
	return version.Fleet{Wire: v.GetWire(), Records: v.GetRecords()}
}
