package crc

import (
	"hash/crc32"

	"github.com/klauspost/cpuid/v2"
)

var canFold = cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512BW, cpuid.AVX512VL, cpuid.VPCLMULQDQ, cpuid.BMI2)

// factors move 16 bytes of a message on by so many bits, without changing its remainder.
var factors = [...][2]uint64{across(384), across(256), across(128), {}, across(512), across(1024)}

func across(bits int) [2]uint64 { return [2]uint64{power(bits + 31), power(bits - 33)} }

// power returns the remainder of x^n, with the lowest term in the highest of 32 bits.
func power(n int) uint64 {
	r := uint64(1) << 31
	for range n {
		r = r>>1 ^ r&1*crc32.Castagnoli
	}
	return r
}

// fold returns the CRC-32C of at least 128 bytes.
func fold(p *byte, size int, before *state) uint32 { return foldBy(p, size, before, &factors) }

//go:noescape
func foldBy(p *byte, size int, before *state, factors *[6][2]uint64) uint32
