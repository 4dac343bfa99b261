package backbone

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/fanout"
)

func TestAPublisherThatWaitsForEachMessageGets200ASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, hub := fanout.NewRouter(0, nil), fanout.NewHub(nil, func(m fanout.Message) []byte { return nil })
		hub.NewSubscriber(nil, func() {}).Add("t")
		added, batches := make(chan struct{}, 1), make(chan struct{}, 1)
		router.Open(func([]byte) { batches <- struct{}{} }).Receive(hub.Requests()[0])
		<-batches
		go keepFlushing(t.Context(), router, added)
		began := time.Now()
		for seq := range uint64(200) {
			router.Add(fanout.Message{Seq: seq + 1, Topic: "t"})
			added <- struct{}{}
			<-batches
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("they took %v", took)
		}
		time.Sleep(time.Second) // for keepFlushing's last sleep
	})
}
