package proof

import (
	"bytes"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Honest servers mostly cut an epoch into the same runs, and a run has all its headers in front.
// The same bytes would be parsed into the same headers and signatures, so only the first copy is.

// A parsedRun is a run of which every header and signature is among the candidates.
type parsedRun struct {
	headers    []byte // the run without its data
	size       int    // with its data
	candidates []*candidate
}

// addRepeat takes a run if its headers are those of one that was parsed, and reports whether it did.
// It leaves to AddRun whatever has to be held against the server.
func (a *Assembly) addRepeat(server int, run []byte) bool {
	parsed, isKnown := a.runs[chain.FirstIndexOfRun(run)]
	if !isKnown || len(run) != parsed.size || !bytes.HasPrefix(run, parsed.headers) {
		return false
	}
	first := parsed.candidates[0]
	isTooMuch := a.headers[server]+len(parsed.candidates) > maxHeaders
	if isTooMuch || a.OutOfRoom || a.findBranch(first.Checkpoint) == nil {
		return false
	}
	a.headers[server] += len(parsed.candidates)
	a.Reached[server] = first.Index

	data := run[len(parsed.headers):]
	for _, c := range parsed.candidates {
		var share []byte
		if !a.prover.HeadersOnly {
			size := c.Size / disperse.Needed
			share, data = data[:size:size], data[size:]
		}
		if c.offered.Has(server) {
			a.Liars = a.Liars.With(server)
			continue
		}
		c.shares[server] = share
		c.offered = c.offered.With(server)
	}
	return true
}

// addShares adds all the shares of a run that the assembly is about. If none was left out, it remembers the run.
func (a *Assembly) addShares(server int, run []byte, shares []chain.Share, sharesInRun int) {
	parsed := parsedRun{headers: run, size: len(run), candidates: make([]*candidate, 0, len(shares))}
	for i := range shares {
		c := a.addShare(server, &shares[i])
		if c != nil {
			parsed.candidates = append(parsed.candidates, c)
			parsed.headers = run[:len(parsed.headers)-len(shares[i].Data)]
		}
	}
	if len(parsed.candidates) < max(sharesInRun, shortestRememberedRun) {
		return
	}
	if a.runs == nil {
		a.runs = map[uint32]parsedRun{}
	}
	a.runs[shares[0].Index] = parsed
}
