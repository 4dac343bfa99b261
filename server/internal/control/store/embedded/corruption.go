package embedded

// After each compaction etcd's leader compares a hash of every member's data. If one differs, it raises an alarm, and the store
// answers nobody until that is cleared. So the member that it names starts over, and the others remove it and clear the alarm.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/time/rate"
)

// compareEvery costs nothing unless there has been a compaction since.
const compareEvery = 10 * time.Second

var (
	errCorrupt    = fmt.Errorf("%w: it differs from the other members'", errStartOver)
	errNoMajority = errors.New("no majority agrees on the data. Stop every member, empty its directory and start it again; the fleet then restores the contents")
)

func corruptMembers(server *etcdserver.EtcdServer) (ids []uint64) {
	for _, alarm := range server.Alarms() {
		if alarm.Alarm == pb.AlarmType_CORRUPT {
			ids = append(ids, alarm.MemberID)
		}
	}
	return ids
}

func isCorrupt(server *etcdserver.EtcdServer) bool {
	return slices.Contains(corruptMembers(server), uint64(server.MemberID()))
}

func tendCorruption(ctx context.Context, server *etcdserver.EtcdServer, log *slog.Logger) {
	failures := rate.Sometimes{Interval: 20 * time.Second}
	for pause(ctx) == nil && !isCorrupt(server) {
		for _, id := range corruptMembers(server) {
			if err := dropCorrupt(ctx, server, id); err != nil {
				failures.Do(func() { log.Error("the members' data differ, so the store answers nobody", "error", err) })
			} else {
				log.Warn("removed a member whose data differed from the others', and cleared the store's CORRUPT alarm", "id", types.ID(id))
			}
		}
	}
}

// dropCorrupt does not wait for that member to leave, since it may be down.
func dropCorrupt(ctx context.Context, server *etcdserver.EtcdServer, id uint64) error {
	if id == 0 {
		return errNoMajority
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	if server.Cluster().Member(types.ID(id)) != nil {
		if _, err := server.RemoveMember(ctx, id); err != nil && server.Cluster().Member(types.ID(id)) != nil {
			return fmt.Errorf("remove the member %v: %w", types.ID(id), err)
		}
	}
	_, err := server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: id, Alarm: pb.AlarmType_CORRUPT})
	return err
}
