//go:build !amd64

package crc

const canFold = false

func fold(*byte, int, *state) uint32 { panic("crc: this processor cannot fold") }
