// The front tunnels each packet for a VIP to the owner of its bucket, and
// keeps the leases of living gateways alive.

#include <linux/if_packet.h>

#include "failover/claim.h"
#include "packet/delivered.h"
#include "packet/plain.h"
#include "failover/fallback.h"
#include "failover/orphans.h"
#include "failover/ward.h"
#include "host/forgery.h"
#include "routers/health.h"
#include "routers/last_hops.h"
#include "routers/rival.h"
#include "packet/too_big.h"
#include "liveness/clocks.h"
#include "liveness/tcp_question.h"
#include "liveness/vouch.h"

enum counter {
	STEERED_TO_OWNER,
	PASSED,
	DROP_FRAGMENT,
	DROP_MALFORMED,
	DROP_NO_OWNER,
	DROP_OVER_MTU,
	DROP_REWRITE_FAILED,
	GATES_HEARD,
	STAMPS_ECHOED,
	STAMPS_REFUSED,
	PINGS_ANSWERED,
	DROP_BAD_SIGNAL,
	HEALTH_CHECKED,
	DROP_UNSTEERED,
	DROP_FORGED,
	CLAIMS_HEARD,
	REPEATS_STEERED,
	QUESTIONS_RETURNED,
	DROP_YIELDED,
	COPIED_TO_LAST_OWNER,
	QUESTIONS_SENT,
	QUESTIONS_HEARD,
	OWNERS_ASKED,
	ORPHANS_RESET,
	TCP_QUESTIONS_HEARD,
};

const enum counter *counter_names; // keeps the enum in the object's type information

// One word: what this front tells the network.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u32);
} announcement SEC(".maps");

INLINE int check_health(struct __sk_buff *skb, struct probe *p)
{
	__u32 only = 0, *announced = bpf_map_lookup_elem(&announcement, &only);
	if (!announced || !answer_probe(skb, p, *announced))
		return counted(HEALTH_CHECKED, DROP);
	return counted(HEALTH_CHECKED, send_out(p->ip.daddr));
}

INLINE int steer(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *tcp)
{
	__u64 hash = flow_hash(flow);
	route_t route = bucket_route(hash);
	struct tunnel t;

	if (route_kind(route) != FORWARD)
		return counted(DROP_NO_OWNER, DROP);
	__u64 now = bpf_ktime_get_boot_ns();
	note_last_hop(skb, flow, now);
	note_orphan(skb, flow, tcp, route);
	if (!fits_tunnel(skb))
		return counted(DROP_OVER_MTU, answer_too_big(skb));
	if (fallback_of(hash, 0))
		spin_off(skb, MARK_FALLBACK);
	if (!encapsulate(skb, &t, hash))
		return counted(DROP_REWRITE_FAILED, DROP);
	t.hops = !vouches(bpf_htonl(route_peer(route)), 0); // only a packet with none keeps a lease alive
	if (!address_to(skb, &t, route_peer(route), route_epoch(route), 0, hash, is_mapped(&flow->service) ? NEXT_IPV4 : NEXT_IPV6))
		return counted(DROP_REWRITE_FAILED, DROP);
	if (note_routed(now))
		note_service(flow);
	plan_question(skb, now);
	// If this host is the owner, its gate is the link's next program.
	return counted(STEERED_TO_OWNER, route_peer(route) == settings.addr ? PASS : send_out(t.ip.daddr));
}

INLINE int hear_stamp(struct __sk_buff *skb, struct signal *s)
{
	// A stamp alone would not show that the gate can hear.
	if (s->kind != STAMP)
		note_answer(s);
	plan_question(skb, bpf_ktime_get_boot_ns());
	if (!s->time)
		return counted(GATES_HEARD, DROP);
	if (!vouches(s->ip.saddr, s->incarnation)) {
		s->time = 0;
		return counted(STAMPS_REFUSED, is_dying(s->ip.saddr, s->incarnation) ? send_signal(skb, s, ECHO, s->ip.saddr) : DROP);
	}
	write_clock(skb, clock_reading() | (is_sure() ? 0 : UNSURE));
	return counted(STAMPS_ECHOED, send_signal(skb, s, ECHO, s->ip.saddr));
}

// A front that still takes the asker for the owner may be stale, so it says nothing.
INLINE int steer_repeat(struct __sk_buff *skb, struct signal *s)
{
	route_t route = bucket_route(s->detour.hash);
	__u32 asker = bpf_ntohl(s->ip.saddr);
	if (route_kind(route) != FORWARD || route_peer(route) == asker)
		return DROP;
	s->detour.asker = asker;
	s->detour.hops = 0;
	return send_signal(skb, s, REPEAT, bpf_htonl(route_peer(route)));
}

// A front without the store says nothing, since it might name a gateway that has been removed.
INLINE int name_owner(struct __sk_buff *skb, struct signal *s)
{
	route_t route = bucket_route(s->who.hash);
	if (route_kind(route) != FORWARD || !is_reported())
		return DROP;
	s->owner.addr = route_peer(route);
	return send_signal(skb, s, OWNER, s->ip.saddr);
}

// Under keepalived a VIP is this host's own address, and the stack would offer its services there.
INLINE int screen_unsteered(struct __sk_buff *skb)
{
	struct network n = {};
	if (read_network(skb, ETH_HLEN, skb->protocol, &n) && is_neighbour_discovery(skb, &n))
		return counted(PASSED, PASS);
	struct signal s = {};
	if (!read_question(skb, &s))
		return counted(DROP_UNSTEERED, DROP);
	hear_question(&s);
	return counted(s.ip.saddr == bpf_htonl(settings.addr) ? QUESTIONS_RETURNED : QUESTIONS_HEARD, DROP);
}

// A verdict for front_ingress to act on. Linux 6.1 has no room for that step's stack on top of take_any's.
#define RESET_IS_DUE -3

INLINE int screen_foreign(struct __sk_buff *skb)
{
	struct signal s = {};
	// The other kinds are for a gate, which may share the link.
	if (!read_signal(skb, &s) || s.kind == HEARTBEAT || s.kind == ECHO || s.kind == REPEAT || s.kind == OWNER || s.kind == WHEN_SEEN)
		return counted(PASSED, PASS);
	if (s.kind == CLAIM)
		return counted(take_claim(&s) ? CLAIMS_HEARD : DROP_BAD_SIGNAL, DROP);
	if (s.kind == ERRAND)
		return has_own_key(&s) ? counted(PINGS_ANSWERED, run_errand(skb, &s)) : counted(DROP_BAD_SIGNAL, DROP);
	if (s.kind == RESET_ORPHAN && s.ip.saddr == s.ip.daddr && is_authentic(&s))
		return RESET_IS_DUE;
	if (!is_authentic(&s) || s.kind > ERRAND || s.kind == PONG)
		return counted(DROP_BAD_SIGNAL, DROP);
	if (s.kind == WHO)
		return counted(OWNERS_ASKED, name_owner(skb, &s));
	if (s.kind == ASK)
		return counted(REPEATS_STEERED, steer_repeat(skb, &s));
	if (s.kind == WHO_SERVES)
		return s.ip.saddr == s.ip.daddr ? counted(PASSED, ask_by_router(skb, &s)) : counted(DROP_BAD_SIGNAL, DROP);
	return s.kind == PING ? counted(PINGS_ANSWERED, answer_ping(skb, &s, PONG)) : hear_stamp(skb, &s);
}

// take_own_signal is for what front_loopback hands on, which does not have the link's MAC address.
INLINE bool take_own_signal(struct __sk_buff *skb)
{
	struct signal s = {};
	return read_signal(skb, &s) && s.ip.saddr == s.ip.daddr && !bpf_skb_change_type(skb, PACKET_HOST);
}

// The stack would take such a frame for its own. No router sends one, so it is not counted as traffic that holds up a drain.
INLINE bool is_broadcast_to_vip(struct __sk_buff *skb)
{
	struct network n = {};
	return skb->pkt_type != PACKET_OTHERHOST && read_network(skb, ETH_HLEN, skb->protocol, &n) && is_steered(&n.dst) &&
	       !is_neighbour_discovery(skb, &n);
}

STEP take_any(struct __sk_buff *skb)
{
	struct flow flow = {};
	struct tcp_header tcp = {};
	struct probe probe = {};

	if (is_fallback(skb->mark))
		return counted(COPIED_TO_LAST_OWNER, send_fallback(skb));
	if (skb->mark == MARK_QUESTION)
		return counted(QUESTIONS_SENT, send_question(skb));
	// A switch may flood another front's frame. Steering it too would duplicate it.
	if (skb->pkt_type != PACKET_HOST && !take_own_signal(skb))
		return is_broadcast_to_vip(skb) ? counted(DROP_MALFORMED, DROP) : counted(PASSED, PASS);
	if (read_probe(skb, &probe))
		return check_health(skb, &probe);

	switch (parse_inbound(skb, ETH_HLEN, skb->protocol, &flow, &tcp)) {
	case STEERED:
		// It is no probe, as with IP options, and a gate would not fence its connection.
		if (is_health_flow(skb, &flow))
			return counted(DROP_UNSTEERED, DROP);
		// That connection would be left on the wrong side of the cut.
		if (tcp.flags & TCP_SYN && is_trying() && !is_sure())
			return counted(DROP_YIELDED, DROP);
		return steer(skb, &flow, &tcp);
	case FRAGMENT:
		return counted(DROP_FRAGMENT, DROP);
	case MALFORMED:
		return counted(DROP_MALFORMED, DROP);
	case UNSTEERED:
		return screen_unsteered(skb);
	default:
		return screen_foreign(skb);
	}
}

// steer_plain is a short way for most segments, past code that is seldom in the cache.
STEP steer_plain(struct __sk_buff *skb)
{
	union plain h;
	struct segment s;

	if (skb->mark >> 16 == MARKS_HIGH_HALF || skb->pkt_type != PACKET_HOST || !load_plain(skb, &h, 0) || !parse_plain(&h, true, &s) ||
	    s.type != skb->protocol || is_health_port(s.flow.service_port))
		return NOT_TAKEN;
	return steer(skb, &s.flow, &s.tcp);
}

SEC("tc")
int front_ingress(struct __sk_buff *skb)
{
	int verdict = steer_plain(skb);
	if (verdict != NOT_TAKEN)
		return verdict;
	if (skb->mark == MARK_TCP_QUESTION)
		return counted(QUESTIONS_SENT, send_tcp_question(skb));
	if (take_tcp_question(skb))
		return counted(TCP_QUESTIONS_HEARD, DROP);
	verdict = take_any(skb);
	return verdict == RESET_IS_DUE ? counted(ORPHANS_RESET, reset_orphan(skb)) : verdict;
}

// front_backstop runs after all the link's programs. A segment for a VIP that gets this
// far, and that no gate has delivered, shows that they have gone.
SEC("tc")
int front_backstop(struct __sk_buff *skb)
{
	struct network n = {};

	if (skb->pkt_type != PACKET_HOST || was_delivered(skb) || !read_network(skb, ETH_HLEN, skb->protocol, &n))
		return PASS;
	return n.protocol == IPPROTO_TCP && is_steered(&n.dst) ? counted(DROP_UNSTEERED, DROP) : PASS;
}

SEC("tc")
int front_egress(struct __sk_buff *skb)
{
	if (yields() && claims_vip(skb))
		return counted(DROP_YIELDED, bpf_redirect(0, 0)); // a drop that keepalived does not log
	return is_forged_tunnel(skb) ? counted(DROP_FORGED, DROP) : PASS;
}

// front_loopback hands the link's programs the signals that this host sends to its own
// tunnel port. That is how a front and a gate that share a host hear each other.
SEC("tc")
int front_loopback(struct __sk_buff *skb)
{
	struct tunnel t = {};
	struct signal s = {};

	if (!is_tunnelled(skb, &t))
		return PASS;
	if (!read_signal(skb, &s))
		return counted(DROP_FORGED, DROP);
	return bpf_redirect(settings.link, BPF_F_INGRESS);
}

SEC("tc")
int front_tick(struct __sk_buff *skb)
{
	if (skb->protocol != bpf_htons(ETH_P_ARP))
		return PASS;
	if (!shape_tick(skb))
		return DROP;
	plan_question(skb, bpf_ktime_get_boot_ns());
	__u32 only = 0, *announced = bpf_map_lookup_elem(&announcement, &only);
	if (announced && *announced == LEAVING) // a firewall may drop its daemon's probes
		spin_off(skb, MARK_TCP_QUESTION);
	return DROP;
}

SEC("tc")
int front_elsewhere(struct __sk_buff *skb)
{
	return is_forged_elsewhere(skb) ? counted(DROP_FORGED, DROP) : PASS;
}
