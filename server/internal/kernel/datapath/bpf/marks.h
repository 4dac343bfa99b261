// The marks by which a gate knows its own packets. A front on the same link has one too, in failover/fallback.h.
#pragma once

#define MARKS_HIGH_HALF 0x524c

// A clone that comes back to gate_ingress, which makes something else of it: see spin_off and gate/clones.h.
#define CLONE_MARKS 0x524c4000
#define CLONE_MARKS_MASK 0xfffff000

#define MARK_COPY 0x524c4001
#define MARK_REFUSED 0x524c4002 // as MARK_COPY, for a segment that the gate has kept from its kernel
#define MARK_DETOUR 0x524c4003
#define MARK_FINISHED 0x524c4004
#define MARK_NUDGE 0x524c4005
#define MARK_PROBE 0x524c4006
#define MARK_PROMPT 0x524c4007
#define MARK_REPORT 0x524c4008
#define MARK_RESET 0x524c4009
#define MARK_WHOSE 0x524c400a
#define MARK_STILL_SHUT 0x524c4018
#define MARK_WAIT 0x524c4019
#define MARK_WHO 0x524c4020
#define MARK_STAMP 0x524c4100 // and the place of a front
#define MARK_NUDGE_TALLIED 0x524c4200 // and its place
#define MARK_SIDE_COPY 0x524c4300 // and the place of a holder

// A tunnelled packet that the gate has unsealed before, and that comes back from the hold or from being cut.
#define MARK_UNSEALED 0x524c1002

// A packet on its way to gate_egress.
#define MARK_UNCOUNTED 0x524c5903
#define MARK_CLEARED 0x524c5904
#define MARK_PROVEN 0x524c5907 // a reset that was kept: see failover/resets.h
#define MARK_KEEP_PROMPT 0x524c5940
#define MARK_CHALLENGE 0x524c6000 // and its ending

// The agent's sockets set these, so the firewall sees them. They have none of kube-proxy's bits, 0xc000, by which it masquerades or drops.
#define MARK_DIAL 0x524c1005 // datapath.MarkDial
#define MARK_SEARCH 0x524c1006
#define MARK_TRIAL 0x524c1010
#define MARK_MARKER 0x524c1011
#define MARK_REHEARSAL 0x524c1012 // a SYN that is sent only to see what the firewall does with it
