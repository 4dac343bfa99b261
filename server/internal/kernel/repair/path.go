package repair

import (
	"math"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/brake"
)

// noThreshold is the slow start threshold until a sender has found the path's limit.
const noThreshold = math.MaxInt32

// dumpPath reads what the sender has learnt about the network.
func (s *socket) dumpPath(i *info) Path {
	p := i.path(s.getString(tcpCongestion))
	if bulk := i.Notsent_bytes > 0 || i.Unacked >= minPrimedWindow; bulk && p.CongestionWindow > 0 && p.CongestionControl == "bbr" {
		s.dumpBBR(&p, i)
	}
	return p
}

func (i *info) path(congestionControl string) Path {
	p := Path{
		RttMicros:         min(i.Rtt, uint32(maxRTT.Microseconds())),
		CongestionControl: congestionControl,
		Mtu:               min(i.Pmtu, math.MaxUint16),
	}
	p.MinRttMicros = min(i.Min_rtt, p.RttMicros)
	// A window that has lain unused says little about the path (RFC 5681, 4.1).
	if millis(i.Last_data_sent) > micros(i.Rto) {
		return p
	}
	p.CongestionWindow = min(i.Snd_cwnd, maxCongestionWindow)
	// A sender that is recovering from a loss will come out at its threshold.
	p.PastSlowStart = i.Snd_cwnd >= i.Snd_ssthresh || i.Ca_state != 0 && i.Snd_ssthresh < noThreshold
	return p
}

func (s *socket) dumpBBR(p *Path, i *info) {
	if brake.Is(i.Max_pacing_rate) {
		p.Bandwidth = i.Max_pacing_rate // it has not settled since its last move
	}
	if i.Snd_ssthresh == noThreshold {
		return // still starting up
	}
	var bbr unix.TCPBBRInfo
	s.read(tcpCCInfo, bytesOf(&bbr))
	p.Bandwidth = uint64(bbr.Bw_hi)<<32 | uint64(bbr.Bw_lo)
	// Every ten seconds BBR drops its window for a moment, to measure the path.
	pipe := float64(p.Bandwidth) * micros(p.MinRttMicros).Seconds() / float64(max(i.Snd_mss, 1))
	p.CongestionWindow = max(p.CongestionWindow, uint32(min(pipe, maxCongestionWindow)))
}

// provenMSS returns the peer's limit, or the smaller size that MTU probing has fallen back to on a path
// that sends no ICMP. Nothing can set the state of that search, and to repeat it takes seconds.
func provenMSS(snap *Snapshot, i *info, win windows) uint32 {
	local, _ := snap.Ends()
	limit, used := snap.Negotiated.Mss, i.Snd_mss+timestampOptionSize*count(snap.Negotiated.Timestamps)
	// A restored socket leaves room for timestamps though it has none.
	most := i.Snd_mss + timestampOptionSize
	// The other reasons for a small segment: the path's MTU, a small window, or a search that has only begun.
	if most >= limit || most+headersSize(local.Addr()) >= i.Pmtu || win.maxSend <= 3*i.Snd_mss || i.Total_retrans == 0 {
		return limit
	}
	// An outage looks the same, and leaves a size as low as 48, from which only a live search recovers.
	const fitsAnyPath = 536
	return min(limit, max(used, fitsAnyPath))
}
