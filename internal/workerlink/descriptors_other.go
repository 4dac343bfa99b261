//go:build !linux

package workerlink

import "errors"

// Other systems have no agent, so no link is ever made. These let relaytest compile.

const rightsSpace = 0

func DescriptorLimit() int                           { return 0 }
func Duplicate(int) (int, error)                     { return NoFD, errors.ErrUnsupported }
func CloseDescriptor(int)                            {}
func encodeRights([]int) []byte                      { return nil }
func appendRights([]int, []byte, int) ([]int, error) { return nil, errors.ErrUnsupported }
