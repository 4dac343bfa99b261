// Package workload derives all of a run's traffic from a seed. Any process can
// work out what each connection must get, and when it is due, without asking
// another. It has no I/O and no clock: times are offsets from the run's origin.
//
// Time is cut into rounds. Every round has the same due times and sizes, with
// new payloads, so one round is a fair control for another.
package workload

import (
	"math"
	"slices"
	"strconv"
	"time"
)

const (
	updatesPerRequest = 5  // a subscriber gets this many updates for each request that it sends
	requestsPerPub    = 16 // one request in this many is a PUB; the rest are PINGs
	zipfExponent      = 0.8
	longestEcho       = 2048 // so that some take two segments

	// BusyEvery is how often a busy client speaks, burst or no burst.
	BusyEvery = 10 * time.Millisecond
)

// A Spec is all that two processes must share to agree on the traffic.
type Spec struct {
	Seed   uint64        `json:"seed"`
	Topics int           `json:"topics"`
	Rate   int           `json:"bytes_per_second"` // for each subscriber, averaged over a round
	Size   int           `json:"mean_size"`        // of a score update's payload
	Round  time.Duration `json:"round_ns"`
	Burst  bool          `json:"burst"`         // whether every round opens in a match-end burst
	Seeded bool          `json:"seeded_bursts"` // two bursts, at moments that the seed chooses, in place of one at a fixed time
	// RequestEvery, if set, is the mean time between a subscriber's requests. Otherwise they keep pace with its updates.
	RequestEvery time.Duration `json:"request_every_ns,omitempty"`
	// FirstTopic keeps apart the feeds of several loads on one fleet.
	FirstTopic int `json:"first_topic,omitempty"`
	// Quiet, if set, has subscribers follow no topic, and send only a PING that often.
	Quiet time.Duration `json:"quiet_ns,omitempty"`
	// EchoEvery, if set, replaces Tidewater's traffic: each client asks the echo service for a line that often.
	EchoEvery time.Duration `json:"echo_every_ns,omitempty"`
}

// A Plan is a Spec, worked out. It is safe for concurrent use.
type Plan struct {
	Spec
	popularity []float64 // cumulative, by topic
	feeds      []Stream
	pool       []byte
	bursts     []Burst
}

// New works out the plan for spec.
func New(spec Spec) *Plan {
	p := &Plan{Spec: spec, pool: newPool(spec.Seed), bursts: spec.Bursts()}
	total := 0.0
	for topic := range spec.Topics {
		total += math.Pow(float64(topic+1), -zipfExponent)
		p.popularity = append(p.popularity, total)
		p.feeds = append(p.feeds, p.newFeed(topic))
	}
	return p
}

// Feed is the stream of score updates on a topic.
func (p *Plan) Feed(topic int) Stream { return p.feeds[topic] }

// Every feed carries exactly the same bytes in a round, so the load does not
// depend on which sizes the seed happens to give to the popular topics.
func (p *Plan) newFeed(topic int) Stream {
	s := p.newStream("t"+strconv.Itoa(p.FirstTopic+topic), p.updatesPerSecond())
	sizes := logNormalSizes(len(s.events), p.Size)
	p.random(s.Topic).Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
	for i := range s.events {
		s.events[i].Size = sizes[i]
	}
	return s
}

// Requests is what a client sends unprompted. An event with a size is a PUB on
// the stream's topic, which is the client's alone; one without is a PING.
func (p *Plan) Requests(client int) Stream {
	if p.Quiet > 0 {
		return Stream{Topic: User(client), round: p.Quiet, events: []Event{{Due: time.Duration(p.Pick(client, "phase", int(p.Quiet)))}}}
	}
	perSecond := p.updatesPerSecond() / updatesPerRequest
	if p.RequestEvery > 0 {
		perSecond = 1 / p.RequestEvery.Seconds()
	}
	s := p.newStream(User(client), perSecond)
	for i := range s.events {
		if h := p.hash(s.Topic, "pub", i); h%requestsPerPub == 0 {
			s.events[i].Size = 32 + int(h>>32%480)
		}
	}
	return s
}

// Pings is what a busy client sends: often enough to meet its own freeze.
func (p *Plan) Pings(client int) Stream {
	s := Stream{Topic: User(client), round: p.Round, events: make([]Event, p.Round/BusyEvery)}
	phase := time.Duration(p.Pick(client, "phase", int(BusyEvery)))
	for i := range s.events {
		s.events[i].Due = phase + time.Duration(i)*BusyEvery
	}
	return s
}

// Echoes is what a client of the echo service sends.
func (p *Plan) Echoes(client int) Stream {
	s := p.newStream(User(client), 1/p.EchoEvery.Seconds())
	for i := range s.events {
		h := p.hash(s.Topic, "size", i)
		s.events[i].Size = minSize + int(h>>32)%(longestEcho>>(h%8))
	}
	return s
}

// Follows is the topic that a client subscribes to, drawn from a Zipf law.
func (p *Plan) Follows(client int) int {
	total := p.popularity[len(p.popularity)-1]
	topic, _ := slices.BinarySearch(p.popularity, total*unit(p.hash("", "follows", client)))
	return topic
}

// Pick makes one of n choices for a client, independently for each question.
func (p *Plan) Pick(client int, question string, n int) int {
	return int(p.hash("", question, client) % uint64(n))
}

// User is the name that a client logs in with.
func User(client int) string { return "u" + strconv.Itoa(client) }

// RoundOf is the round that t lies in.
func (s Spec) RoundOf(t time.Duration) int { return int(t / s.Round) }

// logNormalSizes returns n evenly spaced quantiles of a log-normal law, scaled
// to average mean.
func logNormalSizes(n, mean int) []int {
	weights, total := make([]float64, n), 0.0
	for i := range weights {
		weights[i] = math.Exp(math.Sqrt2 * math.Erfinv(2*(float64(i)+0.5)/float64(n)-1))
		total += weights[i]
	}
	sizes := make([]int, n)
	for i, w := range weights {
		sizes[i] = min(max(int(math.Round(w/total*float64(n*mean))), minSize), maxSize)
	}
	return sizes
}
