// Package workerlink carries messages and descriptors between a worker and its
// gateway's agent.
package workerlink

//go:generate protoc --go_out=paths=source_relative:. worker.proto
