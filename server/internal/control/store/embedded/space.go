package embedded

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
)

// tendSpace ends a NOSPACE alarm once there is room. etcd takes no write until somebody does.
func tendSpace(ctx context.Context, server *etcdserver.EtcdServer, log *slog.Logger) {
	for pause := time.Second; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		pause = time.Second
		for _, alarm := range server.Alarms() {
			if alarm.Alarm != pb.AlarmType_NOSPACE {
				continue
			}
			if err := clearAlarm(ctx, server, alarm); err != nil {
				log.Error("the store takes no writes until this member has room", "error", err)
				pause = 20 * time.Second // a defragmentation holds up reads
				break
			}
			log.Warn("cleared the store's NOSPACE alarm, since there is room")
		}
	}
}

// clearAlarm clears any member's, since that one may be down. One that is still full raises it again.
func clearAlarm(ctx context.Context, server *etcdserver.EtcdServer, alarm *pb.AlarmMember) error {
	room := cmp.Or(server.Cfg.QuotaBackendBytes, storage.DefaultQuotaBytes) / 4 * 3
	// Compaction goes on under the alarm, but only frees pages within the file.
	if server.Backend().Size() > room {
		if err := server.Defragment(); err != nil {
			return err
		} else if size := server.Backend().Size(); size > room {
			return fmt.Errorf("it still has %d bytes", size)
		}
	}
	_, err := server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
	return err
}
