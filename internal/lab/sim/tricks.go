package sim

import (
	"crypto/rand"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A trick is one way to use the keys of the epoch that was open when a host was robbed.
// A server keeps the first that it is offered at a position, so each robbery has only one.
type trick struct {
	name  string
	forge func(*robber) branch
}

var decoysTrick = trick{"puts decoys with high numbers before the last saved batch", (*robber).forgeDecoys}

var tricks = []trick{
	decoysTrick,
	decoysTrick, // twice, since it needs the most to go its way
	{"copies the host's batches without their signatures", (*robber).forgeUnsignedCopies},
	{"signs other headers for the host's ciphertexts", (*robber).forgeHeaders},
	{"signs rivals that end the stream early", (*robber).forgeEarlyStop},
	{"goes on in the open epoch", (*robber).goOn},
}

// forgeDecoys makes a chain of unsigned rivals, whose last header is signed and vouches for the
// others. A server that looks at only so many headers would never come to the saved batch.
func (r *robber) forgeDecoys() branch {
	forged, prev := branch{{item: r.opening}}, r.opening.hash
	decoyed := r.past[:max(r.lastSaved().header.Index-1, 1)]
	for i, original := range decoyed {
		decoy := junkFor(original.header)
		decoy.FirstSeq += 1000
		decoy.Prev = prev
		r.sign(decoy)
		if i < len(decoyed)-1 {
			clear(decoy.Signature[:])
		}
		forged = append(forged, r.trespassWith(decoy))
		prev = decoy.Fingerprint
	}
	return forged
}

// forgeUnsignedCopies makes batches that compare equal to the host's, and prove nothing.
// One signed header follows them, so that repair may take them unchecked.
func (r *robber) forgeUnsignedCopies() branch {
	forged := branch{{item: r.opening}}
	for _, original := range r.past {
		unsigned := copyOf(original)
		clear(unsigned.Signature[:])
		forged = append(forged, r.trespassWith(unsigned))
	}
	last := r.past[len(r.past)-1]
	voucher := junkFor(last.header)
	voucher.Index++
	voucher.FirstSeq = last.header.NextSeq() + uint64(r.dice.below(2)) // a rebuild accepts it only without a jump
	voucher.Prev = last.hash
	r.sign(voucher)
	r.giveTickets(voucher)
	return append(forged, forgery{item: r.world.record.addBatch(&voucher.SignedHeader, voucher.Codeword), batch: voucher})
}

// forgeHeaders changes what the header key alone can change of each batch.
func (r *robber) forgeHeaders() branch {
	forged := branch{{item: r.opening}}
	for _, original := range r.past {
		rival := copyOf(original)
		if r.dice.oneIn(2) {
			rival.MaxTime++
		} else {
			rival.Prev[0]++
		}
		r.sign(rival)
		forged = append(forged, r.trespassWith(rival))
	}
	return forged
}

// forgeEarlyStop signs rivals of the last few batches, each of which says that the emitter stopped.
func (r *robber) forgeEarlyStop() branch {
	forged := branch{{item: r.opening}}
	for _, original := range r.past[r.dice.below(len(r.past)):] {
		rival := junkFor(original.header)
		rival.End = chain.Stop
		r.sign(rival)
		forged = append(forged, r.trespassWith(rival))
	}
	return forged
}

// goOn seals entries of the robber's own after the host's, which a rebuild may well take as valid.
func (r *robber) goOn() branch {
	epoch := *r.epoch // he keeps the ticket keys
	return branch{{item: r.opening}, r.seal(&epoch), r.seal(&epoch)}
}

// sign gives a header the fingerprint and the signature that go with what it now says.
func (r *robber) sign(b *chain.Batch) {
	b.Fingerprint = b.Sum()
	b.Signature = trust.Sign(r.epoch.Signer.Key, b.Fingerprint[:])
}

// giveTickets makes the best tickets that the stolen keys allow. They are good at
// every index whose keys the host had not erased.
func (r *robber) giveTickets(b *chain.Batch) {
	ratchets := r.epoch.Signer.Tickets
	for server := range b.Tickets {
		b.Tickets[server] = b.Ticket(&ratchets[server])
	}
}

// trespassWith returns the forgery for a batch at a position that the host had signed.
func (r *robber) trespassWith(b *chain.Batch) forgery {
	r.giveTickets(b)
	return forgery{batch: b, isInThePast: true}
}

// copyOf returns a host's batch without its tickets. A robber has the ciphertext from the spool.
func copyOf(it *item) *chain.Batch {
	codeword, _ := disperse.Recover(nil, it.header.Root, int(it.header.Size), &it.parts, 0)
	header := chain.SignedHeader{Header: it.header, Fingerprint: it.hash, Signature: it.signature}
	return &chain.Batch{SignedHeader: header, Codeword: codeword}
}

// junkFor returns an unsigned batch like the one that a header describes, which nobody can open.
func junkFor(header chain.Header) *chain.Batch {
	ciphertext := make([]byte, header.Size, disperse.Expanded(int(header.Size)))
	rand.Read(ciphertext)
	b := &chain.Batch{Codeword: disperse.Encode(ciphertext)}
	b.Header = header
	b.Root = b.Codeword.Root()
	return b
}
