package faults

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// A rollback puts an old copy of a disk in its place.
type rollback func(disk, backup string) error

func asNewFiles(disk, backup string) error {
	if err := os.RemoveAll(disk); err != nil {
		return err
	}
	return os.CopyFS(disk, os.DirFS(backup))
}

// inPlace leaves every file the same inode, as a snapshot of the device would.
func inPlace(disk, backup string) error {
	return fs.WalkDir(os.DirFS(backup), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := os.ReadFile(filepath.Join(backup, path))
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(disk, path), contents, 0o600)
	})
}

// An amnesia is a member that acknowledges a write, and comes back with a disk
// from before it. The old leader has that write. So has the third, unless it lags.
type amnesia struct {
	back       rollback
	thirdLags  bool
	waitForAll bool
	restart    func(amnesia)

	*rig.Rig
	t                           *testing.T
	oldLeader, forgetter, third string
}

const writtenKey = "/test/written"

func TestAStoreOnAnOldDiskLosesNoWrite(t *testing.T) {
	t.Parallel()
	alone := func(a amnesia) {
		a.Do("heal", a.third)
		a.Do("restart", a.forgetter)
	}
	for name, a := range map[string]amnesia{
		"the others run":               {back: inPlace, restart: alone},
		"the others run, and one lags": {back: inPlace, thirdLags: true, restart: alone},
		"the old leader is down":       {back: asNewFiles, thirdLags: true, restart: func(a amnesia) { a.leaderLast(a.forgetter) }},
		"all restart, one from a snapshot": {back: inPlace, thirdLags: true, waitForAll: true, restart: func(a amnesia) {
			a.Do("kill", a.third)
			a.leaderLast(a.third, a.forgetter)
		}},
		"a snapshot while the old leader is down": {back: inPlace, thirdLags: true, restart: func(a amnesia) { a.leaderLast(a.forgetter) }},
		"a snapshot between two that are cut":     {back: inPlace, thirdLags: true, restart: amnesia.betweenTheOthers},
	} {
		t.Run(name, a.run)
	}
}

func (a amnesia) run(t *testing.T) {
	options := withStores(3)
	options.StoresWaitForAll = a.waitForAll
	r := rig.Start(t, options)
	clients := crowd.Gather(t, r.Fleet, 64)
	first := generation(t, r)
	leader, followers := r.StoreRoles()
	a.Rig, a.t, a.oldLeader, a.forgetter, a.third = r, t, leader, followers[0], followers[1]

	disk, backup := filepath.Join(r.Dir(), "nodes", a.forgetter, "disk"), t.TempDir()
	r.Do("pause", a.forgetter)
	r.Check(os.CopyFS(backup, os.DirFS(disk)))
	r.Do("resume", a.forgetter)

	if a.thirdLags {
		r.Do("cut", a.third)
	}
	oldLeader := r.Member(a.oldLeader)
	r.Eventually("the write was taken", func() bool {
		_, err := briefly(t, oldLeader, clientv3.OpPut(writtenKey, "yes"))
		return err == nil
	})
	cycle(t, r, "gw1")
	r.Do("kill", a.forgetter)
	r.Check(a.back(disk, backup))

	a.restart(a)
	for _, name := range append(followers, leader) {
		member := r.Member(name)
		r.Eventually(name+" answered", func() bool { return a.answers(name, member) })
	}
	r.StoreRoles()
	r.Do("kill", a.oldLeader) // from here on it takes the vote of the one that forgot
	cycle(t, r, "gw2")
	if last := generation(t, r); last != first {
		t.Errorf("the contents were lost: generation %s became %s", first, last)
	}
	clients.Check()
}

// answers stops the test if a member answers without the write.
func (a amnesia) answers(name string, member *clientv3.Client) bool {
	resp, err := briefly(a.t, member, clientv3.OpGet(writtenKey))
	if err == nil && resp.Get().Count == 0 {
		a.t.Fatalf("%s answered without a write that was acknowledged", name)
	}
	return err == nil
}

// leaderLast leaves the two who lack the write together, for longer than any grace.
func (a amnesia) leaderLast(restarted ...string) {
	a.Do("kill", a.oldLeader)
	a.Do("heal", a.third)
	a.Do("restart", restarted...)
	third, forgetter := a.Member(a.third), a.Member(a.forgetter)
	for began := time.Now(); time.Since(began) < 9*time.Second; {
		a.answers(a.third, third)
		a.answers(a.forgetter, forgetter)
	}
	a.Do("restart", a.oldLeader)
}

// betweenTheOthers has it come back as the only one who hears both of them, so that they need its vote.
func (a amnesia) betweenTheOthers() {
	a.Between("heal", a.third, a.forgetter)
	a.Do("restart", a.forgetter)
	forgetter := a.Member(a.forgetter)
	a.Eventually("the store answered in spite of the cut", func() bool { return a.answers(a.forgetter, forgetter) })
	a.Do("heal", a.third)
}

func briefly(t *testing.T, member *clientv3.Client, op clientv3.Op) (clientv3.OpResponse, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	return member.Do(ctx, op)
}

func TestTwoStoresOfThreeRestartWithoutTheThird(t *testing.T) {
	options := withStores(3)
	options.StoresGoOn = true
	r := rig.Start(t, options)
	clients := crowd.Gather(t, r.Fleet, 32)
	r.StoreRoles()
	first := generation(t, r)
	r.Do("kill", "store1", "store2", "store3")
	r.Do("restart", "store2", "store3")
	if last := generation(t, r); last != first {
		t.Errorf("the contents were lost: generation %s became %s", first, last)
	}
	cycle(t, r, "gw1")
	clients.Check()
}
