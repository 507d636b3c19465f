#include "textflag.h"

// This is FIPS 180-4, 6.2.2, on sixteen messages at once. Each register has the same word of all sixteen.
// Z0 to Z7 are the working variables, Z16 to Z31 the last sixteen words of the schedule, and Z8 to Z12 are scratch.

// VPTERNLOGD takes a function of three bits as its truth table. Its last operand is the first argument.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

// LOAD reads the block of one lane.
#define LOAD(lane, w) \
	MOVQ      (lane*8)(SI), AX; \
	VMOVDQU32 (AX), w;          \
	VPSHUFB   Z12, w, w

// SWAP_WORDS transposes 4 by 4 words in each quarter of four registers, and
// SWAP_QUARTERS the quarters themselves. Together they transpose 16 by 16.
#define SWAP_WORDS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z8;   \
	VPUNPCKHDQ  b, a, Z9;   \
	VPUNPCKLDQ  d, c, Z10;  \
	VPUNPCKHDQ  d, c, Z11;  \
	VPUNPCKLQDQ Z10, Z8, a; \
	VPUNPCKHQDQ Z10, Z8, b; \
	VPUNPCKLQDQ Z11, Z9, c; \
	VPUNPCKHQDQ Z11, Z9, d

#define SWAP_QUARTERS(a, b, c, d) \
	VSHUFI32X4 $0x44, b, a, Z8;   \
	VSHUFI32X4 $0xee, b, a, Z9;   \
	VSHUFI32X4 $0x44, d, c, Z10;  \
	VSHUFI32X4 $0xee, d, c, Z11;  \
	VSHUFI32X4 $0x88, Z10, Z8, a; \
	VSHUFI32X4 $0xdd, Z10, Z8, b; \
	VSHUFI32X4 $0x88, Z11, Z9, c; \
	VSHUFI32X4 $0xdd, Z11, Z9, d

// BIG_SIGMA and SMALL_SIGMA leave their result in Z8.
#define BIG_SIGMA(x, i, j, k) \
	VPRORD     $i, x, Z8;  \
	VPRORD     $j, x, Z9;  \
	VPRORD     $k, x, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8

#define SMALL_SIGMA(x, i, j, k) \
	VPRORD     $i, x, Z8;  \
	VPRORD     $j, x, Z9;  \
	VPSRLD     $k, x, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8

// ROUND leaves the new a in h, and the new e in d. So the next one takes the same registers, moved by one.
#define ROUND(t, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (t*4)(DX), h, h;      \
	VPADDD      w, h, h;              \
	VMOVDQA32   e, Z11;               \
	VPTERNLOGD  CHOOSE, g, f, Z11;    \
	VPADDD      Z11, h, h;            \
	BIG_SIGMA(e, 6, 11, 25);          \
	VPADDD      Z8, h, h;             \
	VPADDD      h, d, d;              \
	VMOVDQA32   a, Z11;               \
	VPTERNLOGD  MAJORITY, c, b, Z11;  \
	BIG_SIGMA(a, 2, 13, 22);          \
	VPADDD      Z11, Z8, Z8;          \
	VPADDD      Z8, h, h

// SCHEDULE replaces the word from sixteen rounds ago with the next one.
#define SCHEDULE(ago16, ago15, ago7, ago2) \
	VPADDD ago7, ago16, ago16;     \
	SMALL_SIGMA(ago15, 7, 18, 3);  \
	VPADDD Z8, ago16, ago16;       \
	SMALL_SIGMA(ago2, 17, 19, 10); \
	VPADDD Z8, ago16, ago16

#define BEGIN(word, x) \
	VMOVDQU32    (word*64)(DI), x;                \
	VPBROADCASTD ·initialHash+(word*4)(SB), K1, x; \
	VMOVDQU32    x, (word*64)(DI)

#define FINISH(word, x) \
	VPADDD    (word*64)(DI), x, x; \
	VMOVDQU32 x, (word*64)(DI)

// func compress(state *wideState, blocks *[width]*[block]byte, fresh uint16)
TEXT ·compress(SB), NOSPLIT, $0-18
	MOVQ            state+0(FP), DI
	MOVQ            blocks+8(FP), SI
	KMOVW           fresh+16(FP), K1
	VBROADCASTI32X4 ·bigEndian(SB), Z12

	LOAD(0, Z16)
	LOAD(1, Z17)
	LOAD(2, Z18)
	LOAD(3, Z19)
	LOAD(4, Z20)
	LOAD(5, Z21)
	LOAD(6, Z22)
	LOAD(7, Z23)
	LOAD(8, Z24)
	LOAD(9, Z25)
	LOAD(10, Z26)
	LOAD(11, Z27)
	LOAD(12, Z28)
	LOAD(13, Z29)
	LOAD(14, Z30)
	LOAD(15, Z31)
	SWAP_WORDS(Z16, Z17, Z18, Z19)
	SWAP_WORDS(Z20, Z21, Z22, Z23)
	SWAP_WORDS(Z24, Z25, Z26, Z27)
	SWAP_WORDS(Z28, Z29, Z30, Z31)
	SWAP_QUARTERS(Z16, Z20, Z24, Z28)
	SWAP_QUARTERS(Z17, Z21, Z25, Z29)
	SWAP_QUARTERS(Z18, Z22, Z26, Z30)
	SWAP_QUARTERS(Z19, Z23, Z27, Z31)

	BEGIN(0, Z0)
	BEGIN(1, Z1)
	BEGIN(2, Z2)
	BEGIN(3, Z3)
	BEGIN(4, Z4)
	BEGIN(5, Z5)
	BEGIN(6, Z6)
	BEGIN(7, Z7)

	LEAQ ·roundConstants(SB), DX
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	MOVQ $3, CX

sixteenRounds:
	ADDQ $64, DX
	SCHEDULE(Z16, Z17, Z25, Z30)
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	SCHEDULE(Z17, Z18, Z26, Z31)
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	SCHEDULE(Z18, Z19, Z27, Z16)
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	SCHEDULE(Z19, Z20, Z28, Z17)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	SCHEDULE(Z20, Z21, Z29, Z18)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	SCHEDULE(Z21, Z22, Z30, Z19)
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	SCHEDULE(Z22, Z23, Z31, Z20)
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	SCHEDULE(Z23, Z24, Z16, Z21)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	SCHEDULE(Z24, Z25, Z17, Z22)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	SCHEDULE(Z25, Z26, Z18, Z23)
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	SCHEDULE(Z26, Z27, Z19, Z24)
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	SCHEDULE(Z27, Z28, Z20, Z25)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	SCHEDULE(Z28, Z29, Z21, Z26)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	SCHEDULE(Z29, Z30, Z22, Z27)
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	SCHEDULE(Z30, Z31, Z23, Z28)
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	SCHEDULE(Z31, Z16, Z24, Z29)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	DECQ CX
	JNZ  sixteenRounds

	FINISH(0, Z0)
	FINISH(1, Z1)
	FINISH(2, Z2)
	FINISH(3, Z3)
	FINISH(4, Z4)
	FINISH(5, Z5)
	FINISH(6, Z6)
	FINISH(7, Z7)
	VZEROUPPER
	RET
