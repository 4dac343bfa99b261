// A socket in repair mode may be bound to any port, even one that another user listens on,
// and nothing unbinds it. So no socket that a worker has lent may be bound again, and none that was born.
//
// These programs see every bind in their cgroup, and allow all the others. That of timers/timeouts.h is attached with them.

#include "handoff/born.h"
#include "host/ports.h"
#include "host/unclosed_maps.h"
#include "timers/timeouts.h"

#include <bpf/bpf_endian.h>

#define REFUSE 0
#define ALLOW 1
#define TCP 6

struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, __u8);
} lent SEC(".maps");

static __always_inline int judge(struct bpf_sock *sk)
{
	return bpf_sk_storage_get(&lent, sk, 0, 0) || bpf_sk_storage_get(&born, sk, 0, 0) ? REFUSE : ALLOW;
}

// after_bind runs under the socket's lock, so it catches a bind that began before the socket was lent.
// It also tells the gate whose a new listener is, in case no agent runs: see listeners.h.
static __always_inline int after_bind(struct bpf_sock *sk)
{
	__be16 port = bpf_htons(sk->src_port);
	__u32 user = bpf_get_current_uid_gid();

	if (judge(sk) == REFUSE)
		return REFUSE;
	if (sk->protocol == TCP && trie_find(&ports, port_number(port)))
		bpf_sk_storage_get(&listener_users, sk, &user, BPF_SK_STORAGE_GET_F_CREATE);
	return ALLOW;
}

SEC("cgroup/post_bind4")
int after_bind4(struct bpf_sock *sk) { return after_bind(sk); }

SEC("cgroup/post_bind6")
int after_bind6(struct bpf_sock *sk) { return after_bind(sk); }

// A bind that is refused afterwards has the port for a moment, and could be repeated.
SEC("cgroup/bind4")
int before_bind4(struct bpf_sock_addr *call) { return judge(call->sk); }

SEC("cgroup/bind6")
int before_bind6(struct bpf_sock_addr *call) { return judge(call->sk); }

// on_close ends a note of host/unclosed.h. It is attached only on a host that makes such notes, and is not told a socket's own port.
SEC("cgroup/sock_release")
int on_close(struct bpf_sock *sk)
{
	if (sk->protocol != TCP)
		return ALLOW;
	__u32 *stage = bpf_sk_storage_get(&stages, sk, 0, BPF_SK_STORAGE_GET_F_CREATE);
	if (stage && __sync_lock_test_and_set(stage, CLOSED) == NOTED) {
		__u64 cookie = bpf_get_socket_cookie(sk);
		trie_delete(&unclosed, cookie);
	}
	return ALLOW;
}
