package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// A record begins with a checksum of its key and of the rest of itself. etcd has none, and a daemon
// that believed a record which had rotted on one member would write it back to them all.
// The checksum is a field that no type has, so decoders skip it. A record without one is believed.

const jsonSum, jsonSumFormat = `{"crc":"`, jsonSum + `%08x",`

var (
	protoSum   = protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.Fixed32Type)
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(key, rest []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, rest)
}

// jsonHead takes the place of an object's opening brace.
func jsonHead(key, rest []byte) []byte { return fmt.Appendf(nil, jsonSumFormat, checksum(key, rest)) }

func protoHead(key, rest []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clone(protoSum), checksum(key, rest))
}

// summedJSON leaves alone what is not an object with fields.
func summedJSON(key string, value []byte) []byte {
	if !bytes.HasPrefix(value, []byte(`{"`)) {
		return value
	}
	return append(jsonHead([]byte(key), value[1:]), value[1:]...)
}

func summedProto(key string, value []byte) []byte {
	if len(value) == 0 { // which readers take for a deletion
		return value
	}
	return append(protoHead([]byte(key), value), value...)
}

var jsonHeadSize, protoHeadSize = len(jsonHead(nil, nil)), len(protoHead(nil, nil))

func matchesChecksum(key, value []byte) bool {
	switch {
	case bytes.HasPrefix(value, []byte(jsonSum)):
		return len(value) >= jsonHeadSize && bytes.HasPrefix(value, jsonHead(key, value[jsonHeadSize:]))
	case bytes.HasPrefix(value, protoSum):
		return len(value) >= protoHeadSize && bytes.HasPrefix(value, protoHead(key, value[protoHeadSize:]))
	}
	return true
}

var errCorrupt = errors.New("a member's data is corrupt")

// checkRecords fails for the first that has rotted. The next choice of a member then prefers one that has it whole.
func (c *connection) checkRecords(kvs ...*mvccpb.KeyValue) error {
	for _, kv := range kvs {
		if !matchesChecksum(kv.Key, kv.Value) {
			c.rotten.Store(new(string(kv.Key)))
			return fmt.Errorf("%w: %q does not match its checksum", errCorrupt, kv.Key)
		}
	}
	return nil
}

func (c *connection) checkAnswers(answers []*pb.ResponseOp) error {
	for _, a := range answers {
		if err := cmp.Or(c.checkRecords(a.GetResponseRange().GetKvs()...), c.checkAnswers(a.GetResponseTxn().GetResponses())); err != nil {
			return err
		}
	}
	return nil
}
