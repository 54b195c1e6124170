#include "textflag.h"

// IN loads four items, and leaves item-from+shift of those in the range, and 0 of the rest. As in
// lastIn, X0 and X1 hold from and span with their top bits flipped. So does X8, which has shift.
#define IN(offset, result) \
	MOVOU   offset(SI), result; \
	MOVO    X1, X2;             \
	PSUBL   X0, result;         \
	PCMPGTL result, X2;         \
	PADDL   X8, result;         \
	PAND    X2, result

// SPREAD raises each eighth of X3 to that so many bytes before it.
#define SPREAD(bytes) \
	MOVO   X3, X2;     \
	PSLLO  $bytes, X2; \
	PMAXSW X2, X3

// func runningMax(out *int16, items *uint32, n int, from, span uint32, shift, least int32)
TEXT ·runningMax(SB), NOSPLIT, $0-40
	MOVQ    out+0(FP), DI
	MOVQ    items+8(FP), SI
	MOVQ    n+16(FP), CX
	MOVL    from+24(FP), AX
	MOVL    span+28(FP), BX
	MOVL    shift+32(FP), DX
	XORL    $0x80000000, AX
	XORL    $0x80000000, BX
	XORL    $0x80000000, DX
	MOVL    AX, X0
	MOVL    BX, X1
	MOVL    DX, X8
	MOVL    least+36(FP), AX
	MOVL    AX, X5
	PSHUFD  $0, X0, X0
	PSHUFD  $0, X1, X1
	PSHUFD  $0, X8, X8
	PSHUFLW $0, X5, X5
	PSHUFD  $0, X5, X5

next:
	IN(0, X3)
	IN(16, X4)
	PACKSSLW X4, X3
	SPREAD(2)
	SPREAD(4)
	SPREAD(8)
	PSHUFHW  $0xff, X3, X4
	PSHUFD   $0xff, X4, X4
	PMAXSW   X5, X3
	PMAXSW   X4, X5
	MOVOU    X3, (DI)
	ADDQ     $32, SI
	ADDQ     $16, DI
	DECQ     CX
	JNZ      next
	RET

// MEETS sets each eighth of a register whose key is that in X0, and whose gate is below the limit in X1. X3 keeps the latter.
#define MEETS(offset, result) \
	MOVOU   offset(SI)(AX*2), result; \
	MOVOU   offset(BX)(AX*2), X2;     \
	MOVO    X1, X3;                   \
	PCMPEQW X0, result;               \
	PCMPGTW X2, X3;                   \
	PAND    X3, result

// func match(found *Found, n int, sought *uint16, starts, limits, firsts *int16, last int, keys *uint16, gates *int16) int
TEXT ·match(SB), NOSPLIT, $0-80
	MOVQ found+0(FP), DI
	MOVQ sought+16(FP), R9
	MOVQ starts+24(FP), R10
	MOVQ limits+32(FP), R11
	MOVQ firsts+40(FP), R12
	MOVQ last+48(FP), R8
	MOVQ keys+56(FP), SI
	MOVQ gates+64(FP), BX
	MOVQ $-1, CX

next:
	INCQ     CX
	CMPQ     CX, n+8(FP)
	JGE      done
	MOVWLZX  (R9)(CX*2), DX
	TESTL    DX, DX
	JZ       next
	MOVWQZX  (R10)(CX*2), AX
	CMPQ     AX, R8
	CMOVQGT  R8, AX
	MOVWQZX  (R12)(AX*2), AX
	MOVL     DX, X0
	PINSRW   $1, (R11)(CX*2), X0
	PUNPCKLWL X0, X0
	PSHUFD   $0x55, X0, X1
	PSHUFD   $0, X0, X0
	MEETS(0, X4)
	MEETS(16, X5)
	PACKSSWB X5, X4
	PMOVMSKB X4, DX
	PMOVMSKB X3, R13
	SHRL     $15, R13
	MOVW     CX, (DI)
	MOVW     AX, 2(DI)
	MOVW     DX, 4(DI)
	MOVW     R13, 6(DI)
	ORL      R13, DX
	LEAQ     8(DI), DX
	CMOVQNE  DX, DI
	JMP      next

done:
	SUBQ found+0(FP), DI
	SHRQ $3, DI
	MOVQ DI, ret+72(FP)
	RET
