package backbone_test

import (
	"crypto/rand"
	"errors"
	"os"
	"testing"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/fanout/internal/testkit"
)

// Two members confirm a message. One of them then forgets it, and makes a majority with the third.
func TestAMemberOnAnOldDiskCostsNoConfirmedMessage(t *testing.T) {
	t.Parallel()
	shows := testkit.KnownBug(t, "L3c")
	cluster := backbonetest.StartCluster(t, 3, 0)
	client := backbone.NewClient(t.Context(), cluster.Addr())
	leader, followers := cluster.Roles()
	forgetful, lagging, backup := followers[0], followers[1], t.TempDir()
	copyDisk := func(to, from string) {
		if err := os.RemoveAll(to); err != nil {
			t.Fatal(err)
		} else if err := os.CopyFS(to, os.DirFS(from)); err != nil {
			t.Fatal(err)
		}
	}
	// Each follower must confirm a message first, so that neither's disk is empty.
	cluster.Kill(forgetful)
	confirmOne(t, client)
	cluster.Start(forgetful)
	cluster.Kill(lagging)
	confirmOne(t, client)
	cluster.Kill(forgetful)
	copyDisk(backup, cluster.Dir(forgetful))
	cluster.Start(forgetful)
	confirmed := confirmOne(t, client)

	cluster.Kill(leader)
	cluster.Kill(forgetful)
	copyDisk(cluster.Dir(forgetful), backup)
	cluster.Start(forgetful)
	cluster.Start(lagging)
	cluster.Roles()
	shows(head(t, backbone.NewClient(t.Context(), cluster.Addr())) < confirmed)
}

// confirmOne returns the number of a message that a majority has. One that was sent while a member was starting is rightly
// refused, since nothing shows that it was synced, so it sends another.
func confirmOne(t *testing.T, c *backbone.Client) (seq uint64) {
	await(t, "a confirmation", func() bool {
		seqs, err := c.Publish(t.Context(), backbone.Publication{ID: rand.Text(), Topic: "t"})
		if errors.Is(err, backbone.ErrNoSync) {
			return false
		} else if err != nil {
			t.Fatal(err)
		}
		seq = seqs[0]
		return true
	})
	return seq
}
