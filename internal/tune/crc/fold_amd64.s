#include "textflag.h"

// FOLD moves each quarter of sum on by its factors, and adds more.
#define FOLD(factors, sum, more) \
	VPCLMULQDQ $0x00, factors, sum, Z4; \
	VPCLMULQDQ $0x11, factors, sum, sum; \
	VPTERNLOGD $0x96, more, Z4, sum

// func foldBy(p *byte, size int, before *state, factors *[6][2]uint64) uint32
//
// Zeros in front change no remainder. So the message is taken to begin where that makes it whole blocks of 64.
// A mask keeps the bytes before it from being read. Two sums of 64 bytes then move on by 128 in each step, and at
// the end they are folded into 16, whose remainder the processor's own instruction gives.
TEXT ·foldBy(SB), NOSPLIT, $0-36
	MOVQ p+0(FP), SI
	MOVQ size+8(FP), DX
	LEAQ (SI)(DX*1), DI
	NEGQ DX
	ANDQ $63, DX
	SUBQ DX, SI
	MOVQ $-1, AX
	SHLXQ DX, AX, AX
	KMOVQ AX, K1
	MOVQ before+16(FP), BX
	ADDQ $64, BX
	SUBQ DX, BX
	MOVQ factors+24(FP), AX
	VBROADCASTI32X4 64(AX), Z2
	VBROADCASTI32X4 80(AX), Z3

	VMOVDQU8.Z (SI), K1, Z0
	VMOVDQU64  64(SI), Z1
	VPXORQ     (BX), Z0, Z0
	VPXORQ     64(BX), Z1, Z1
	ADDQ       $128, SI
	LEAQ       -128(DI), CX
	JMP        test

two:
	FOLD(Z3, Z0, (SI))
	FOLD(Z3, Z1, 64(SI))
	ADDQ $128, SI

test:
	CMPQ SI, CX
	JBE  two
	FOLD(Z2, Z0, Z1)
	CMPQ SI, DI
	JE   end
	FOLD(Z2, Z0, (SI))

end:
	VEXTRACTI32X4 $3, Z0, X1
	VMOVDQU64     (AX), Z2
	FOLD(Z2, Z0, Z1)
	VEXTRACTI64X4 $1, Z0, Y1
	VPXOR         Y1, Y0, Y0
	VEXTRACTI128  $1, Y0, X1
	VPXOR         X1, X0, X0
	VMOVQ         X0, BX
	VPEXTRQ       $1, X0, CX
	XORL          AX, AX
	CRC32Q        BX, AX
	CRC32Q        CX, AX
	NOTL          AX
	MOVL          AX, ret+32(FP)
	VZEROUPPER
	RET
