// The signals that a gate answers: see liveness/signal.h.
#pragma once

#include "../failover/newcomers.h"
#include "../failover/resets.h"
#include "../handshake/detour.h"
#include "../liveness/nudge.h"
#include "counters.h"

INLINE int hear(struct __sk_buff *skb, struct signal *s)
{
	if (asks_for_signs(s))
		return counted(PINGS_ANSWERED, tell_signs(skb, s));
	if (!is_authentic(s))
		return counted(DROP_BAD_SIGNAL, DROP);
	struct clocks *member = bpf_map_lookup_elem(&members, &s->ip.saddr);
	switch (s->kind) {
	case HEARTBEAT:
		plan_nudge(skb, s);
		plan_reset(skb);
		return counted(HEARTBEATS_ANSWERED, answer_heartbeat(skb, s, member));
	case ECHO:
		return renew(skb, s, member) ? counted(LEASE_RENEWED, send_kept_probe(skb)) : counted(DROP_BAD_SIGNAL, DROP);
	case REPEAT:
		return counted(REPEATS_HEARD, follow_detour(skb, s));
	case OWNER:
		return counted(admit_owner(s) ? OWNERS_HEARD : DROP_BAD_SIGNAL, DROP);
	case PING:
		return counted(PINGS_ANSWERED, answer_ping(skb, s, member ? PONG : WHO));
	default:
		return counted(DROP_BAD_SIGNAL, DROP);
	}
}
