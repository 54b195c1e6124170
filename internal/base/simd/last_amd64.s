#include "textflag.h"

// IN sets each quarter of a register whose item is in the range. SSE2 compares only
// signed numbers, so X0 and X1 hold from and span with their top bits flipped.
#define IN(offset, result) \
	MOVOU   offset(SI)(CX*4), X2; \
	MOVO    X1, result;           \
	PSUBL   X0, X2;               \
	PCMPGTL X2, result

// func lastIn(items *uint32, n int, from, span uint32) int
TEXT ·lastIn(SB), NOSPLIT, $0-32
	MOVQ   items+0(FP), SI
	MOVQ   n+8(FP), CX
	MOVL   from+16(FP), AX
	MOVL   span+20(FP), BX
	XORL   $0x80000000, AX
	XORL   $0x80000000, BX
	MOVL   AX, X0
	MOVL   BX, X1
	PSHUFD $0, X0, X0
	PSHUFD $0, X1, X1

sixteen:
	CMPQ     CX, $16
	JB       one
	SUBQ     $16, CX
	IN(0, X3)
	IN(16, X4)
	IN(32, X5)
	IN(48, X6)
	PACKSSLW X4, X3
	PACKSSLW X6, X5
	PACKSSWB X5, X3
	PMOVMSKB X3, DX
	BSRL     DX, DX
	JZ       sixteen
	ADDQ     DX, CX
	JMP      done

one:
	DECQ CX
	JS   done
	MOVL (SI)(CX*4), DX
	SUBL AX, DX
	CMPL DX, BX
	JGE  one

done:
	MOVQ CX, ret+24(FP)
	RET
