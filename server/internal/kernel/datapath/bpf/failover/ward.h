// A front that has no daemon, or no store, cannot confirm a death, and goes on vouching. So another
// front does that daemon's part: it has this kernel send heartbeats, say what it has heard, and refuse the dying.
#pragma once

#include "../liveness/clocks.h"
#include "../liveness/standing.h"
#include "../liveness/vouch.h"
#include "claim.h"

enum errand { TELL, SEND_HEARTBEAT, REFUSE };

INLINE int send_heartbeat(struct __sk_buff *skb, struct signal *s, __be32 gateway)
{
	s->heartbeat.digest = 0;
	s->heartbeat.vouched = vouches(gateway, 0) ? VOUCHED_UNHEARD : 0;
	write_clock(skb, clock_reading() | (is_sure() ? 0 : UNSURE));
	return send_signal(skb, s, HEARTBEAT, gateway);
}

// run_errand takes an ERRAND that has this front's own key.
INLINE int run_errand(struct __sk_buff *skb, struct signal *s)
{
	__be32 gateway = s->errand.gateway;
	__u64 incarnation = s->errand.incarnation;

	if (s->errand.what == SEND_HEARTBEAT)
		return send_heartbeat(skb, s, gateway);
	// A daemon that has the store reads of deaths there. Replacing an entry could hide it from a packet.
	if (s->errand.what == REFUSE && !is_reported() && !is_dying(gateway, incarnation))
		bpf_map_update_elem(&refused, &gateway, &incarnation, BPF_ANY);
	struct heard *last = bpf_map_lookup_elem(&last_heard, &gateway);
	s->errand.what = is_dying(gateway, incarnation) && !vouches(gateway, 0) ? REFUSE : TELL;
	s->errand.heard = age_in_ticks(last && READ_ONCE(last->incarnation) == incarnation ? &last->time : NULL);
	return answer_socket(skb, s, ERRAND_DONE);
}
