package linux

import (
	"context"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

type linuxEgress struct{ repairer *repair.Host }

func (e linuxEgress) Connect(ctx context.Context, f steering.Flow) (int, error) {
	return e.repairer.Dial(ctx, f.Service, f.Client, datapath.MarkDial)
}

func (e linuxEgress) Search(f steering.Flow) error {
	return e.repairer.Provoke(f.Service, f.Client, datapath.MarkSearch)
}
