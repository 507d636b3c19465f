package workload

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	canaryEvery = 32 // rare enough to leave random entries incompressible
	idLength    = 11 // 64 bits in the characters of alphabet
	alphabet    = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_"
)

var words = [16]string{
	"sshd[4121]:", "Accepted", "publickey", "for", "deploy", "from", "192.0.2.77", "port",
	"session", "opened", "closed", "GET", "/api/v2/orders", "status=200", "uid=1000", "took=12ms",
}

// Canary returns the text that is planted in some entries of every host. It
// must never be found on a server's disk (P3).
func (w *Workload) Canary() []byte {
	r := w.source(useCanary, 0)
	return fmt.Appendf(nil, "canary-%09x", r.next()>>28)
}

// Entry returns the bytes of an arrival, in buffer if there is room. Entries
// begin with a bijection of their host and place, so no two are the same, as
// long as they have 8 bytes (random) or 11 (text).
func (p *Plan) Entry(buffer []byte, host int, a Arrival) []byte {
	r := source(mix(uint64(p.payloads) + uint64(host)<<44 + a.N))
	b := slices.Grow(buffer[:0], a.Size+32)
	if p.Payload.Kind == "text" {
		b = appendText(b, &r, a.Size)
	}
	for len(b) < a.Size {
		b = binary.LittleEndian.AppendUint64(b, r.next())
	}
	if b = b[:a.Size]; a.N%canaryEvery == 1 && len(b) > idLength+len(p.canary) {
		copy(b[idLength+1:], p.canary)
	}
	return b
}

func appendText(b []byte, r *source, size int) []byte {
	for id := r.next(); len(b) < idLength; id >>= 6 {
		b = append(b, alphabet[id%64])
	}
	for len(b) < size {
		for choices, i := r.next(), 0; i < 16 && len(b) < size; choices, i = choices>>4, i+1 {
			b = append(append(b, ' '), words[choices%16]...)
		}
	}
	return b
}
