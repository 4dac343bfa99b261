// Package wire is how the fleet's messages look as bytes, and the connections
// that carry them. Whatever it decodes is well formed.
package wire

//go:generate protoc -I . -I ../../../../internal/workerlink --go_out=paths=source_relative:. --go-grpc_out=paths=source_relative:. relay.proto balance.proto host.proto plan.proto relief.proto
