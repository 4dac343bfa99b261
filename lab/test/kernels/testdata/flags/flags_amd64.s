#include "textflag.h"

TEXT ·features(SB), NOSPLIT, $0-4
	MOVL $1, AX
	CPUID
	MOVL CX, ret+0(FP)
	RET

TEXT ·add(SB), NOSPLIT, $0-16
	MOVQ $0, AX
	ADDQ n+0(FP), AX
	PUSHFQ
	POPQ AX
	MOVQ AX, ret+8(FP)
	RET

TEXT ·swap(SB), NOSPLIT, $0-24
	MOVQ aligned+8(FP), SI
	MOVQ $0, AX
	PUSHFQ
	POPFQ // as a return from an interrupt does
	ADDQ n+0(FP), AX
	CMPXCHG16B (SI)
	PUSHFQ
	POPQ AX
	MOVQ AX, ret+16(FP)
	RET
