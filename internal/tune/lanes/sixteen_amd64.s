#include "go_asm.h"
#include "textflag.h"

// Sixteen SHA-256 states go through their rounds together (FIPS 180-4, 6.2.2), one in each word of the vectors.
//
// The words a to h are in Z0 to Z7, and the last sixteen words of the schedule in Z16 to Z31.
// Z8 to Z11 are scratch, and Z14 is the mask that swaps the bytes of each word.
// SI is the room, moved on by the blocks that are done. DI points to the messages, and AX to the next round constants.

// The truth tables of VPTERNLOGD.
#define XOR3 $0x96
#define CH   $0xca
#define MAJ  $0xe8

// QUARTERS transposes the four words in each quarter of four vectors.
#define QUARTERS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z8; \
	VPUNPCKHDQ  b, a, Z9; \
	VPUNPCKLDQ  d, c, Z10; \
	VPUNPCKHDQ  d, c, Z11; \
	VPUNPCKLQDQ Z10, Z8, a; \
	VPUNPCKHQDQ Z10, Z8, b; \
	VPUNPCKLQDQ Z11, Z9, c; \
	VPUNPCKHQDQ Z11, Z9, d

// ACROSS transposes the quarters of four vectors.
#define ACROSS(a, b, c, d) \
	VSHUFI32X4 $0x44, b, a, Z8; \
	VSHUFI32X4 $0xee, b, a, Z9; \
	VSHUFI32X4 $0x44, d, c, Z10; \
	VSHUFI32X4 $0xee, d, c, Z11; \
	VSHUFI32X4 $0x88, Z10, Z8, a; \
	VSHUFI32X4 $0xdd, Z10, Z8, b; \
	VSHUFI32X4 $0x88, Z11, Z9, c; \
	VSHUFI32X4 $0xdd, Z11, Z9, d

// BLOCK reads the next block of message n.
#define BLOCK(n, w) \
	MOVL      ((n)*shortMessage__size+shortMessage_at)(DI), DX; \
	VMOVDQU32 (SI)(DX*1), w; \
	VPSHUFB   Z14, w, w

// BLOCKS does so for four, and begins to transpose them.
#define BLOCKS(n, a, b, c, d) \
	BLOCK(n, a); \
	BLOCK(n+1, b); \
	BLOCK(n+2, c); \
	BLOCK(n+3, d); \
	QUARTERS(a, b, c, d)

// ROUND is one round with the word w, and the nth of the constants. It leaves the new a in h, and the new e in d.
#define ROUND(n, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*(n))(AX), w, Z8; \
	VPADDD      Z8, h, h; \
	VMOVDQA32   e, Z11; \
	VPTERNLOGD  CH, g, f, Z11; \
	VPRORD      $6, e, Z8; \
	VPRORD      $11, e, Z9; \
	VPRORD      $25, e, Z10; \
	VPADDD      Z11, h, h; \
	VPTERNLOGD  XOR3, Z10, Z9, Z8; \
	VPADDD      Z8, h, h; \
	VPADDD      h, d, d; \
	VMOVDQA32   a, Z11; \
	VPTERNLOGD  MAJ, c, b, Z11; \
	VPRORD      $2, a, Z8; \
	VPRORD      $13, a, Z9; \
	VPRORD      $22, a, Z10; \
	VPTERNLOGD  XOR3, Z10, Z9, Z8; \
	VPADDD      Z11, Z8, Z8; \
	VPADDD      Z8, h, h

// NEXT replaces w0, the oldest word of the schedule, by the next. The others are so many words younger.
#define NEXT(w0, w1, w9, w14) \
	VPRORD     $7, w1, Z8; \
	VPRORD     $18, w1, Z9; \
	VPSRLD     $3, w1, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD     w9, w0, w0; \
	VPADDD     Z8, w0, w0; \
	VPRORD     $17, w14, Z8; \
	VPRORD     $19, w14, Z9; \
	VPSRLD     $10, w14, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD     Z8, w0, w0

// EARLY is a round whose word is replaced by that of sixteen rounds later, and LAST is one of the last sixteen.
#define EARLY(n, w0, w1, w9, w14, a, b, c, d, e, f, g, h) \
	ROUND(n, w0, a, b, c, d, e, f, g, h); \
	NEXT(w0, w1, w9, w14)

#define LAST(n, w0, w1, w9, w14, a, b, c, d, e, f, g, h) ROUND(n, w0, a, b, c, d, e, f, g, h)

// SIXTEEN does so many rounds of one kind, after which all words are in their first order again.
#define SIXTEEN(KIND) \
	KIND(0, Z16, Z17, Z25, Z30, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	KIND(1, Z17, Z18, Z26, Z31, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	KIND(2, Z18, Z19, Z27, Z16, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	KIND(3, Z19, Z20, Z28, Z17, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	KIND(4, Z20, Z21, Z29, Z18, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	KIND(5, Z21, Z22, Z30, Z19, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	KIND(6, Z22, Z23, Z31, Z20, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	KIND(7, Z23, Z24, Z16, Z21, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); \
	KIND(8, Z24, Z25, Z17, Z22, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	KIND(9, Z25, Z26, Z18, Z23, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	KIND(10, Z26, Z27, Z19, Z24, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	KIND(11, Z27, Z28, Z20, Z25, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	KIND(12, Z28, Z29, Z21, Z26, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	KIND(13, Z29, Z30, Z22, Z27, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	KIND(14, Z30, Z31, Z23, Z28, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	KIND(15, Z31, Z16, Z24, Z29, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)

// EACH does something with the eight words of the state, and their numbers.
#define EACH(DO) DO(0, Z0); DO(1, Z1); DO(2, Z2); DO(3, Z3); DO(4, Z4); DO(5, Z5); DO(6, Z6); DO(7, Z7)

#define BEGIN(n, word) \
	VPBROADCASTD ·initialState+(4*n)(SB), word; \
	VPSHUFB      Z14, word, word

// The state from before a block waits on the stack. K1 has the messages that had ended before that block.
#define KEEP(n, word) VMOVDQU32 word, (64*n)(SP)

#define ADD(n, word) \
	VMOVDQU32 (64*n)(SP), Z8; \
	VPADDD    Z8, word, word; \
	VMOVDQA32 Z8, K1, word

#define SWAP(n, word) VPSHUFB Z14, word, word

// SUM writes the sum of message n, whose halves are in the same quarter of two vectors.
#define SUM(n, quarter, front, back) \
	MOVQ          ((n)*shortMessage__size+shortMessage_sum)(DI), DX; \
	VEXTRACTI32X4 quarter, front, (DX); \
	VEXTRACTI32X4 quarter, back, 16(DX)

#define SUMS(n, quarter) \
	SUM(n, quarter, Z0, Z4); \
	SUM(n+1, quarter, Z1, Z5); \
	SUM(n+2, quarter, Z2, Z6); \
	SUM(n+3, quarter, Z3, Z7)

// func sumSixteen(room *byte, messages *[16]shortMessage, blocks *[16]uint32, most int)
TEXT ·sumSixteen(SB), 0, $512-32
	MOVQ            room+0(FP), SI
	MOVQ            messages+8(FP), DI
	MOVQ            blocks+16(FP), R8
	MOVQ            most+24(FP), R9
	VBROADCASTI32X4 ·byteSwap(SB), Z14
	EACH(BEGIN)
	XORL            CX, CX             // the blocks that are done

block:
	EACH(KEEP)
	BLOCKS(0, Z16, Z17, Z18, Z19)
	BLOCKS(4, Z20, Z21, Z22, Z23)
	BLOCKS(8, Z24, Z25, Z26, Z27)
	BLOCKS(12, Z28, Z29, Z30, Z31)
	ACROSS(Z16, Z20, Z24, Z28)
	ACROSS(Z17, Z21, Z25, Z29)
	ACROSS(Z18, Z22, Z26, Z30)
	ACROSS(Z19, Z23, Z27, Z31)
	LEAQ ·roundConstants(SB), AX
	MOVL $3, BX

early:
	SIXTEEN(EARLY)
	ADDQ $64, AX
	DECL BX
	JNZ  early
	SIXTEEN(LAST)

	VPBROADCASTD CX, Z8
	VPCMPUD      $5, (R8), Z8, K1 // at least as many are done as the message has
	EACH(ADD)
	ADDQ         $64, SI
	INCL         CX
	CMPQ         CX, R9
	JB           block

	EACH(SWAP)
	QUARTERS(Z0, Z1, Z2, Z3)
	QUARTERS(Z4, Z5, Z6, Z7)
	SUMS(0, $0)
	SUMS(4, $1)
	SUMS(8, $2)
	SUMS(12, $3)
	VZEROUPPER
	RET
