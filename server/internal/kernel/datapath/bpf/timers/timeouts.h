// TCP gives up on a client that has not answered for its user timeout, even if the gate let nothing out to it.
// So a socket's timeout is suspended while its gate has no lease, and starts afresh afterwards. No daemon need run.
//
// Only a program that TCP itself calls can set an option. This one is called for an option that TCP does not know,
// which stand_in.h sends, and then for each segment that the socket sends, until its timeout runs again.
#pragma once

#include <linux/in.h>
#include <linux/tcp.h>

#include "../handoff/born.h"
#include "waits.h"

// Two of the three bits of repair/patience.go, whose third says that an agent has borrowed the socket. Each side leaves the other's.
#define PATIENCE (1 << 30)
#define MARGIN (1 << 20)
#define SUSPENDED (1 << 29 | MARGIN)

// A socket with no user timeout has one from tcp_retries2, which may be used up too.
#define TIME_TO_ANSWER_MS 10000

#define EACH_SEGMENT BPF_SOCK_OPS_WRITE_HDR_OPT_CB_FLAG

static __always_inline __u32 user_timeout(struct bpf_sock_ops *ops)
{
	__u32 timeout = 0;
	return bpf_getsockopt(ops, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout, sizeof(timeout)) ? ~0 : timeout;
}

static __always_inline int set_user_timeout(struct bpf_sock_ops *ops, __u32 timeout)
{
	return bpf_setsockopt(ops, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout, sizeof(timeout));
}

// suspend_timeout leaves one that is longer than TCP's own 15 minutes.
static __always_inline void suspend_timeout(struct bpf_sock_ops *ops, struct lease_wait *w)
{
	__u32 timeout = user_timeout(ops), own = timeout & ~PATIENCE;
	if (timeout & PATIENCE && (own & SUSPENDED) == SUSPENDED)
		own &= ~SUSPENDED;
	if (w->kept <= w->freed || own >= MARGIN || set_user_timeout(ops, timeout | SUSPENDED))
		return;
	if (!w->suspended)
		w->was_watched = ops->bpf_sock_ops_cb_flags & EACH_SEGMENT;
	w->suspended = own | SUSPENDED;
	bpf_sock_ops_cb_flags_set(ops, ops->bpf_sock_ops_cb_flags | EACH_SEGMENT);
}

static __always_inline void resume_timeout(struct bpf_sock_ops *ops, struct lease_wait *w)
{
	__u64 now = bpf_ktime_get_boot_ns();
	__u32 own = w->suspended & ~SUSPENDED;
	if (w->kept > w->freed)
		w->freed = now;
	__u32 timeout = user_timeout(ops);
	if (timeout == (w->suspended | PATIENCE))
		return;
	if (timeout == w->suspended) { // or its application has set another
		if (now - w->freed < (own ?: TIME_TO_ANSWER_MS) * 1000000ULL)
			return;
		set_user_timeout(ops, own);
	}
	w->suspended = 0;
	bpf_sock_ops_cb_flags_set(ops, (ops->bpf_sock_ops_cb_flags & ~EACH_SEGMENT) | w->was_watched);
}

SEC("sockops")
int on_tcp(struct bpf_sock_ops *ops)
{
	__u32 op = ops->op;
	if (op == BPF_SOCK_OPS_ACTIVE_ESTABLISHED_CB || op == BPF_SOCK_OPS_PASSIVE_ESTABLISHED_CB)
		bpf_sock_ops_cb_flags_set(ops, ops->bpf_sock_ops_cb_flags | BPF_SOCK_OPS_PARSE_UNKNOWN_HDR_OPT_CB_FLAG);
	if (op == BPF_SOCK_OPS_PASSIVE_ESTABLISHED_CB)
		give_window(ops);
	if (op != BPF_SOCK_OPS_PARSE_HDR_OPT_CB && op != BPF_SOCK_OPS_HDR_OPT_LEN_CB)
		return 1;

	struct bpf_sock *sk = ops->sk;
	struct lease_wait *w = sk ? bpf_sk_storage_get(&lease_waits, sk, 0, 0) : 0;
	if (w && op == BPF_SOCK_OPS_PARSE_HDR_OPT_CB)
		suspend_timeout(ops, w);
	else if (w && w->suspended && ops->args[0] != BPF_WRITE_HDR_TCP_CURRENT_MSS)
		resume_timeout(ops, w);
	return 1;
}
