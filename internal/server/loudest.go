package server

import (
	"bytes"
	"fmt"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
)

// A life is held back by what it has lately written (R27). If a restart forgot that, each one would
// give stolen hosts their share of the remaining disk anew. So the server keeps the counts of the loudest.
//
// They fade only while the server runs, so no clock has a say. Without the file, all lives begin at zero.

// loudestFile, in the data folder, has a line for each life: its host, its number, and the bytes written and refilled.
const (
	loudestFile = "loudest-lives"
	loudestLine = "%s %d %d %d\n"
)

// recallLoudest comes before the first offer.
func (s *Server) recallLoudest() (file []byte) {
	file, _ = durable.ReadFile(s.fs, filepath.Join(s.config.Data, loudestFile))
	for line := range bytes.Lines(file) {
		var life ledger.LoudLife
		_, err := fmt.Sscanf(string(line), loudestLine, &life.Stream.Host, &life.Stream.Life, &life.Written, &life.Refilled)
		if err == nil && life.Written >= 0 && life.Refilled >= 0 {
			s.ledger.Recall(life)
		}
	}
	return file
}

// keepLoudest is given what the file has. It writes that now and then, and once more when the server stops.
func (s *Server) keepLoudest(kept []byte) {
	for goesOn := true; goesOn; {
		goesOn = s.rest(keepLoudestEvery)
		var file []byte
		for _, life := range s.ledger.Loudest(mostLoudestKept, leastBytesKept) {
			file = fmt.Appendf(file, loudestLine, life.Stream.Host, life.Stream.Life, life.Written, life.Refilled)
		}
		mayWrite := !s.store.IsReadOnly() && s.failure() == nil // the folder may have become another server's
		if bytes.Equal(file, kept) || !mayWrite {
			continue
		}
		if err := durable.WriteFile(s.fs, filepath.Join(s.config.Data, loudestFile), file); err != nil {
			s.log.Warn("cannot keep the counts of what the loudest hosts have written", "error", err)
			continue
		}
		kept = file
	}
}
