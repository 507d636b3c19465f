package chain_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A scene is one real epoch, with every key kept so that it can be forged.
type scene struct {
	*fixture.World
	retired    ed25519.PrivateKey // server 9's signing key in version 1
	checkpoint *chain.Checkpoint
	secret     disperse.Secret
	headerKey  ed25519.PrivateKey
	batches    []*chain.Batch
}

func newScene() *scene {
	s := &scene{World: fixture.NewWithoutAgreement()}
	s.retired = s.Servers[9].Link()
	spare := fixture.New()
	s.Cluster = s.Cluster.Successor()
	fresh := spare.Cluster.Servers[9].Current()
	fresh.Since, fresh.Signed = 2, time.Unix(1780000000, 0).UTC()
	s.Cluster.Servers[9].Keys = append(s.Cluster.Servers[9].Keys, fresh)
	s.Servers[9].Keys = []identity.Generation{spare.Servers[9].Keys[0]}
	s.Cluster.Revoked = []trust.Key{spare.Cluster.Authority}
	s.Cluster.RevokedHolders = []string{"mallory"}
	s.Cluster.Revocations = []trust.Revocation{{ID: "X7", Since: 2, Lives: []trust.LifeName{{Host: "db-1", Life: 2}, {Host: "db-1", Life: 10}}, Hosts: []string{"db-1"}, ThroughLife: 1}}
	s.Cluster.Holds = []trust.Hold{{Name: "case-7", Hosts: "web-*", Since: time.Unix(1790000000, 0).UTC()}}
	s.Cluster.Purges = []trust.Purge{{Host: "db-1", Life: 2, Enrollment: trust.Digest{7}, FromEpoch: 4711, Ordered: time.Unix(1790000000, 0).UTC()}}
	must(0, s.Cluster.Sign(s.Authority))

	h := s.Enroll("web-1", 2)
	h.Tree.EraseThrough(0x122)
	h.Now, h.Tip = 1790000000_000000, chain.Tip{Checkpoint: chain.Hash{1}, Batch: chain.Hash{2}, NextSeq: 1001}
	s.checkpoint = h.Begin()
	s.secret, s.headerKey = s.Secret(s.checkpoint), slices.Clone(h.Epoch.Signer.Key)
	s.batches = append(s.batches, h.Batch(chain.More, []byte("first")))
	h.Epoch.Sealer.UnsavedFrom(1)
	h.Now -= 5000 // the clock runs backwards, so the next delta is negative
	s.batches = append(s.batches, h.Batch(chain.More, []byte("alpha"), []byte{}, []byte{0, 0xff, '\n'}))
	notes := chain.Notes{Refused: 5, Witnessed: []chain.Witnessed{{Epoch: 0x123, Checkpoint: s.checkpoint.Hash(), Receipts: s.receipts(s.checkpoint.Hash())[:7]}}}
	notes.Sources = []chain.SourceNote{{Trouble: chain.SourceDropped, Count: 5, Source: "syslog udp://127.0.0.1:514"}}
	s.batches = append(s.batches, h.Epoch.Signer.Sign(h.Epoch.Sealer.Cut(h.Now, notes, chain.More)))
	s.batches = append(s.batches, h.Batch(chain.Stop, bytes.Repeat([]byte("long "), 60)))
	return s
}

// receipts returns every server's receipt for hash. Server i's time is 100-i,
// and its commit has i+1 leaves.
func (s *scene) receipts(hash chain.Hash) (all []chain.Receipt) {
	for i := range s.Servers {
		all = append(all, s.receipt(i, s.Servers[i].Link(), hash))
	}
	return all
}

func (s *scene) receipt(server int, key ed25519.PrivateKey, hash chain.Hash) chain.Receipt {
	leaves, at := make([]chain.Hash, server+1), server*2/3
	leaves[at] = hash
	tree := merkle.Build(leaves)
	r := chain.Receipt{Leaf: uint32(at), Path: tree.AppendProof(nil, at, at+1),
		Commit: chain.Commit{Server: uint8(server), Time: 1790000000_000100 - int64(server), ClusterVersion: 2, Size: uint32(len(leaves)),
			Load: uint8(20 * server), Keys: trust.Digest{31: 1}}}
	r.Sign(s.Cluster.ID(), tree.Root(), key)
	return r
}

// resign is what a thief on the host can do.
func (s *scene) resign(b *chain.Batch, edit func(*chain.Header)) *chain.Batch {
	forged := *b
	edit(&forged.Header)
	forged.Fingerprint = forged.Sum()
	forged.Signature = trust.Sign(s.headerKey, forged.Fingerprint[:])
	return &forged
}

// reseal is what a thief and four servers can do together.
func (s *scene) reseal(b *chain.Batch, edit func(h *chain.Header, plaintext []byte)) *chain.Batch {
	_, key := seal.Ratchets(s.secret[:], s.checkpoint.Context("epoch"))
	for range b.Index - 1 {
		key.Step()
	}
	old := b.Codeword.Ciphertext()
	plaintext := must(key.Cipher().Open(nil, old[:12], old[12:], b.Bound()))
	var word *disperse.Codeword
	forged := s.resign(b, func(h *chain.Header) {
		edit(h, plaintext)
		word = disperse.Encode(key.Cipher().Seal(slices.Clone(old[:12]), old[:12], plaintext, h.Bound()))
		h.Root = word.Root()
	})
	forged.Codeword = word
	return forged
}

func flipped(b []byte, at int) hexBytes {
	b = slices.Clone(b)
	b[(at+len(b))%len(b)] ^= 1
	return b
}

func (s *scene) batchVectors() (all []vector) {
	add := func(name, expect string, b *chain.Batch, edits ...func(*vector)) {
		v := vector{Name: name, Expect: expect, Checkpoint: s.checkpoint.Append(nil), Header: b.Append(nil), Secret: s.secret[:], Shares: map[int]hexBytes{}}
		for _, i := range []int{1, 4, 7, 9} {
			v.Shares[i] = b.Codeword.Share(i)
		}
		for _, edit := range edits {
			edit(&v)
		}
		all = append(all, v)
	}
	b, last := s.batches[1], s.batches[3]
	checkpoint := func(edit func(*chain.Checkpoint)) func(*vector) {
		return func(v *vector) { c := *s.checkpoint; edit(&c); v.Checkpoint = c.Append(nil) }
	}
	allTen := func(v *vector) {
		for i := range disperse.Servers {
			v.Shares[i] = b.Codeword.Share(i)
		}
	}
	add("three entries, from all ten shares", "ok", b, allTen)
	add("the first batch of its epoch", "ok", s.batches[0])
	add("notes and no entries", "ok", s.batches[2])
	add("a clean stop", "ok", last)
	add("six wrong shares of ten", "ok", b, allTen, func(v *vector) {
		for _, i := range []int{0, 1, 2, 4, 6, 8} {
			v.Shares[i] = flipped(v.Shares[i], i)
		}
	})
	add("the same batch under another prev", "ok", s.resign(b, func(h *chain.Header) { h.Prev[0]++ }))
	add("the same batch under another stamp", "ok", s.resign(b, func(h *chain.Header) { h.Stamp[0]++ }))
	add("a byte after the checkpoint", "malformed", b, func(v *vector) { v.Checkpoint = append(v.Checkpoint, 0) })
	add("epoch 0", "malformed", b, checkpoint(func(c *chain.Checkpoint) { c.Epoch = 0 }))
	add("index 0", "malformed", s.resign(b, func(h *chain.Header) { h.Index = 0 }))
	add("more unsaved positions than its epoch has", "malformed", s.resign(b, func(h *chain.Header) { h.Unsaved = 3 }))
	add("more entries than fit", "malformed", s.resign(b, func(h *chain.Header) { h.Count = 15 }))
	add("renamed to another host", "enrollment", b, checkpoint(func(c *chain.Checkpoint) { c.Enrollment.Host = "web-2" }))
	add("from another cluster", "enrollment", b, func(v *vector) { v.Checkpoint = fixture.New().Enroll("web-1", 2).Begin().Append(nil) })
	add("a backdated checkpoint", "checkpoint-signature", b, checkpoint(func(c *chain.Checkpoint) { c.Time-- }))
	add("a bad certificate", "checkpoint-signature", b, checkpoint(func(c *chain.Checkpoint) { c.Path[3].Signature[0]++ }))
	add("a later key signs an earlier epoch", "checkpoint-signature", b, checkpoint(func(c *chain.Checkpoint) {
		h := s.Enroll("web-1", 2)
		h.Tree.EraseThrough(c.Epoch)
		c.Enrollment = *h.Enrollment
		c.Path, c.Signature, _ = h.Tree.Sign(slice(c.Hash()))
	}))
	add("a bad header signature", "header-signature", b, func(v *vector) { v.Header = flipped(v.Header, -40) })
	add("a header of another checkpoint", "header-signature", s.resign(b, func(h *chain.Header) { h.Checkpoint[0]++ }))
	add("numbers from before its epoch", "header-signature", s.resign(b, func(h *chain.Header) { h.FirstSeq = 1000 }))
	add("three shares", "root", b, func(v *vector) { delete(v.Shares, 4) })
	add("one wrong share of four", "root", b, func(v *vector) { v.Shares[7] = flipped(v.Shares[7], 0) })
	leaves := b.Codeword.Leaves()
	stray := flipped(b.Codeword.Share(9), 0)
	leaves[9] = disperse.Leaf(stray)
	add("signed shares that are not one codeword", "root",
		s.resign(b, func(h *chain.Header) { h.Root = disperse.RootOver(&leaves, int(b.Size)) }),
		allTen, func(v *vector) { v.Shares[9] = stray })
	add("another secret", "secret", b, func(v *vector) { v.Secret = flipped(v.Secret, 0) })
	add("moved to another index", "decrypt", s.resign(b, func(h *chain.Header) { h.Index++ }))
	add("a lower count", "decrypt", s.resign(b, func(h *chain.Header) { h.Count-- }))
	add("less said to be saved", "decrypt", s.resign(b, func(h *chain.Header) { h.Unsaved++ }))
	add("other times", "decrypt", s.resign(b, func(h *chain.Header) { h.MaxTime++ }))
	add("a stop turned into a turn", "decrypt", s.resign(last, func(h *chain.Header) { h.End = chain.Turn }))
	add("one edited entry", "entry", s.reseal(b, func(_ *chain.Header, p []byte) { p[bytes.Index(p, []byte("alpha"))] = 'A' }))
	add("entries moved to other numbers", "entry", s.reseal(b, func(h *chain.Header, _ []byte) { h.FirstSeq++ }))
	add("an entry outside its header's times", "entry", s.reseal(b, func(h *chain.Header, _ []byte) { h.MaxTime-- }))
	add("a length that runs past the end", "entry", s.reseal(b, func(_ *chain.Header, p []byte) { copy(p[bytes.Index(p, []byte("alpha"))+21:], "\xff\x7f") }))
	add("an end without a close", "close", s.reseal(b, func(h *chain.Header, _ []byte) { h.End = chain.Stop }))
	add("the close of a stop under a turn", "close", s.reseal(last, func(h *chain.Header, _ []byte) { h.End = chain.Turn }))
	return all
}

// signFile has the authority sign an edited cluster file, whatever it says.
func (s *scene) signFile(file string) string {
	lines := strings.SplitAfterN(file, "\n", 5)
	digest := sha256.Sum256([]byte(lines[4]))
	message := slices.Concat([]byte(trust.ClusterFormat+"\x00"), s.Cluster.Authority[:], digest[:])
	lines[3] = fmt.Sprintf("  \"signature\": \"%x\",\n", ed25519.Sign(s.Authority, message))
	return strings.Join(lines, "")
}

func (s *scene) clusterVectors() []vector {
	file := string(s.Cluster.Marshal())
	edit := func(old, new string) string { return strings.Replace(file, old, new, 1) }
	ancestor := `"` + s.Cluster.Replaces[0].String() + `"`
	keysFrom := func(digits string) string {
		return `"keys_from": "` + strings.Repeat(digits, 32) + "\",\n  " + `"replaces"`
	}
	relay := trust.Relay{Name: "relay-a", Address: "relay-a.invalid:7410", Site: "a", Key: trust.Key{0xa}}
	other := trust.Relay{Name: "relay-b", Address: "relay-b.invalid:7410", Site: "a", Key: trust.Key{0xb}, Drained: true}
	withRelays := func(old, new string) string {
		listing := *s.Cluster
		listing.Relays = []trust.Relay{relay, other}
		listing.Revoked = append([]trust.Key{{0xc}}, listing.Revoked...)
		text := string(must(json.MarshalIndent(&listing, "", "  "))) + "\n"
		return s.signFile(strings.Replace(text, old, new, 1))
	}
	return []vector{
		{Name: "as signed", Expect: "ok", File: file},
		{Name: "two relays, signed", Expect: "ok", File: withRelays("", "")},
		{Name: "signed relays of one name", Expect: "malformed", File: withRelays(`"relay-b"`, `"relay-a"`)},
		{Name: "a signed relay at a server's address", Expect: "malformed", File: withRelays(other.Address, s.Cluster.Servers[0].Address)},
		{Name: "a signed relay with a server's key", Expect: "malformed", File: withRelays(other.Key.String(), s.Cluster.Servers[0].Current().Sign.String())},
		{Name: "a signed relay with a revoked key", Expect: "malformed", File: withRelays(other.Key.String(), trust.Key{0xc}.String())},
		{Name: "a signed relay that spells out that it is in use", Expect: "malformed", File: withRelays(`"drained": true`, `"drained": false`)},
		{Name: "without white space", Expect: "malformed", File: string(must(json.Marshal(s.Cluster)))},
		{Name: "another address", Expect: "signature", File: edit("server-3.invalid", "server-x.invalid")},
		{Name: "a shorter retention", Expect: "signature", File: edit(`"retention_days": 90`, `"retention_days": 1`)},
		{Name: "a narrower hold", Expect: "signature", File: edit("web-*", "web-9")},
		{Name: "a later version", Expect: "signature", File: edit(`"version": 2`, `"version": 3`)},
		{Name: "no last newline", Expect: "signature", File: strings.TrimSpace(file)},
		{Name: "a signed unknown field", Expect: "malformed", File: s.signFile(edit(`"name"`, `"extra": 1,`+"\n  "+`"name"`))},
		{Name: "a signed repeated field", Expect: "malformed", File: s.signFile(edit(`"name"`, `"retention_days": 1,`+"\n  "+`"name"`))},
		{Name: "signed fields out of order", Expect: "malformed", File: s.signFile(edit(
			`"name": "fixture",`+"\n  "+`"retention_days": 90`, `"retention_days": 90,`+"\n  "+`"name": "fixture"`))},
		{Name: "a signed escape", Expect: "malformed", File: s.signFile(edit("web-*", `\u0077eb-*`))},
		{Name: "a signed time zone", Expect: "malformed", File: s.signFile(edit(`Z"`, `+00:00"`))},
		{Name: "a signed fraction", Expect: "malformed", File: s.signFile(edit(`"retention_days": 90`, `"retention_days": 90.0`))},
		{Name: "a signed allowance of nothing", Expect: "malformed", File: s.signFile(edit(`"bytes_per_second": 17179869184`, `"bytes_per_second": 0`))},
		{Name: "an earlier purge", Expect: "signature", File: edit(`"from_epoch": 4711`, `"from_epoch": 1`)},
		{Name: "a signed purge from epoch 0", Expect: "malformed", File: s.signFile(edit(`"from_epoch": 4711`, `"from_epoch": 0`))},
		{Name: "another ancestor", Expect: "signature", File: edit(s.Cluster.Replaces[0].String(), "0123456789abcdef")},
		{Name: "a signed ancestor twice", Expect: "malformed", File: s.signFile(edit(ancestor, ancestor+",\n    "+ancestor))},
		{Name: "signed ancestors out of order", Expect: "malformed", File: s.signFile(edit(ancestor, ancestor+",\n    "+`"0000000000000000"`))},
		{Name: "two ancestors, signed", Expect: "ok", File: s.signFile(edit(ancestor, `"0000000000000000"`+",\n    "+ancestor))},
		{Name: "keys from an earlier file, signed", Expect: "ok", File: s.signFile(edit(`"replaces"`, keysFrom("ab")))},
		{Name: "signed keys from no file", Expect: "malformed", File: s.signFile(edit(`"replaces"`, keysFrom("00")))},
		{Name: "two generations of one version, signed", Expect: "ok", File: s.signFile(edit(`"since_version": 2`, `"since_version": 1`))},
		{Name: "another retention, signed", Expect: "ok", File: s.signFile(edit(`"retention_days": 90`, `"retention_days": 1`))},
		{Name: "another version of the format", Expect: "malformed", File: edit("shardwitness/2", "shardwitness/1")},
	}
}

func (s *scene) keyVectors() (unwrap, secrets []vector) {
	open := func(name, expect string, c *chain.Checkpoint, server, key int) vector {
		return vector{Name: name, Expect: expect, Checkpoint: c.Append(nil), Header: s.batches[0].Append(nil), Server: &server, UnwrapKey: s.Servers[key].Keys[0].Unwrap.Bytes()}
	}
	moved, uncommitted := *s.checkpoint, *s.checkpoint
	moved.Enrollment.Host = "web-2"
	uncommitted.KeyShares[5].Commitment[0]++
	unwrap = []vector{
		open("its own share", "ok", s.checkpoint, 5, 5),
		open("another server's share", "key-share", s.checkpoint, 4, 5),
		open("a share copied to another host's checkpoint", "key-share", &moved, 5, 5),
		open("a share that does not match its commitment", "key-share", &uncommitted, 5, 5),
	}
	combine := func(name, expect string, wrong int, servers ...int) vector {
		v := vector{Name: name, Expect: expect, Checkpoint: s.checkpoint.Append(nil), Shares: map[int]hexBytes{}}
		for n, i := range servers {
			share, _, _ := s.checkpoint.Unwrap(i, s.Servers[i].Keys[0].Unwrap)
			if v.Shares[i] = share[:]; n < wrong {
				v.Shares[i] = flipped(share[:], 0)
			}
		}
		return v
	}
	return unwrap, []vector{
		combine("four key shares", "ok", 0, 0, 3, 8, 9),
		combine("three wrong of seven", "ok", 3, 0, 1, 2, 3, 4, 5, 6),
		combine("three key shares", "secret", 0, 0, 3, 8),
		combine("one wrong of four", "secret", 1, 0, 3, 8, 9),
	}
}

func (s *scene) receiptVectors() []vector {
	hash := s.batches[0].Fingerprint
	good := s.receipts(hash)
	with := func(name, expect string, version uint32, extra ...chain.Receipt) vector {
		return vector{Name: name, Expect: expect, Version: version, Hash: hash[:], Bytes: chain.AppendReceipts(nil, slices.Concat(good[:6], extra))}
	}
	redated, moved := good[6], good[6]
	redated.Time++
	moved.Leaf++
	loaded, rekeyed := good[6], good[6]
	loaded.Load++
	rekeyed.Keys[0]++
	return []vector{
		with("seven", "ok", 2, good[6]),
		with("ten", "ok", 2, good[6:]...),
		with("a bad one before the seventh", "ok", 2, redated, good[6]),
		with("a key in force at the checkpoint's version", "ok", 1, s.receipt(9, s.retired, hash)),
		with("a key retired before it", "not-saved", 2, s.receipt(9, s.retired, hash)),
		with("six", "not-saved", 2),
		with("one server twice", "not-saved", 2, good[5]),
		with("one signed by another server", "not-saved", 2, s.receipt(6, s.Servers[5].Link(), hash)),
		with("one for another batch", "not-saved", 2, s.receipts(s.batches[1].Fingerprint)[6]),
		with("one with another time", "not-saved", 2, redated),
		with("one with another load", "not-saved", 2, loaded),
		with("one with other keys", "not-saved", 2, rekeyed),
		with("one at another leaf", "not-saved", 2, moved),
		with("eleven", "malformed", 2, good[5:]...),
	}
}

func (s *scene) statementVectors() []vector {
	cutOf := func(host string, life, epoch uint32) *trust.Cut {
		cut := &trust.Cut{Host: host, Life: life, Date: time.Unix(1782000000, 0).UTC(), Epoch: epoch, FirstSeq: 61}
		must(0, cut.Sign(s.Cluster, s.Authority))
		return cut
	}
	life := chain.Life{Life: 2, Cut: cutOf("web-1", 2, 7), Epochs: chain.Range{First: 7, Last: 291}, LastIndex: 300, Start: 9, Touched: []chain.Range{{First: 9, Last: 20}, chain.Only(291)}}
	say := func(name, expect string, key ed25519.PrivateKey, lives ...chain.Life) vector {
		st := chain.Statement{Question: chain.Question{Nonce: [32]byte{1, 2, 3}, Host: "web-1", Window: chain.Whole},
			Server: 9, ClusterDigest: s.Cluster.Digest(), Time: 1790000100_000000, State: chain.Ready, Lives: lives}
		st.Sign(s.Cluster.ID(), key)
		return vector{Name: name, Expect: expect, Version: 2, Bytes: st.Append(nil)}
	}
	key := s.Servers[9].Link()
	replayed := say("another nonce", "signature", key, life)
	replayed.Bytes = flipped(replayed.Bytes, 0)
	// among returns the statement at an index of a tree of five, after a change to it.
	among := func(name, expect string, index int, change func(*chain.Statement)) vector {
		var five []*chain.Statement
		for i := range byte(5) {
			five = append(five, &chain.Statement{Question: chain.Question{Nonce: [32]byte{i}, Host: "web-1", Window: chain.Whole},
				Server: 9, ClusterDigest: s.Cluster.Digest(), Time: 1790000100_000000, State: chain.Ready, Lives: []chain.Life{life}})
		}
		chain.SignStatements(five, s.Cluster.ID(), key)
		change(five[index])
		return vector{Name: name, Expect: expect, Version: 2, Bytes: five[index].Append(nil)}
	}
	unchanged := func(*chain.Statement) {}
	return []vector{
		among("the third of five", "ok", 2, unchanged),
		among("the last of five", "ok", 4, unchanged),
		among("another place in the tree", "signature", 2, func(st *chain.Statement) { st.Index = 3 }),
		among("a place beyond the tree", "signature", 4, func(st *chain.Statement) { st.Index = 5 }),
		among("another size that fits the path", "signature", 2, func(st *chain.Statement) { st.Size = 6 }),
		among("a hash too many", "signature", 2, func(st *chain.Statement) { st.Path = append(st.Path, chain.Hash{}) }),
		among("a hash too few", "signature", 2, func(st *chain.Statement) { st.Path = st.Path[:2] }),
		among("a tree that is too large", "malformed", 2, func(st *chain.Statement) { st.Size = chain.MaxStatements + 1 }),
		say("two lives", "ok", key, chain.Life{Life: 1, Cut: cutOf("web-1", 1, trust.WholeLife)}, life),
		say("a life without a cut", "ok", key, chain.Life{Life: 1, Epochs: chain.Only(1)}),
		say("an unknown host", "ok", key),
		replayed,
		say("a retired key", "signature", s.retired, life),
		say("one life twice", "malformed", key, life, life),
		say("the cut of another life", "malformed", key, chain.Life{Life: 1, Cut: life.Cut}),
		say("the cut of another host", "malformed", key, chain.Life{Life: 2, Cut: cutOf("web-2", 2, 7)}),
	}
}

func (s *scene) wordVectors() []vector {
	say := func(name, expect string, key ed25519.PrivateKey, kind chain.WordKind, indexes ...chain.Range) vector {
		w := chain.Word{Server: 9, Time: 1790000100_000000, Kind: kind, Checkpoint: s.checkpoint.Hash(), Indexes: indexes}
		w.Sign(s.Cluster.ID(), key)
		return vector{Name: name, Expect: expect, Bytes: w.Append(nil)}
	}
	key := s.Servers[9].Link()
	const kindAt = 9
	otherKind := say("another kind", "signature", key, chain.WordHeld, chain.Only(3))
	otherKind.Bytes = flipped(otherKind.Bytes, kindAt)
	oneOfFive := func(name, expect string, edit func(*chain.Word)) vector {
		var words []*chain.Word
		for index := range uint32(5) {
			words = append(words, &chain.Word{Server: 9, Checkpoint: s.checkpoint.Hash(), Indexes: []chain.Range{chain.Only(index)}})
		}
		chain.SignWords(words, s.Cluster.ID(), key)
		edit(words[2])
		return vector{Name: name, Expect: expect, Bytes: words[2].Append(nil)}
	}
	forNonce := func(name, expect string, edit func(*chain.Word)) vector {
		w := chain.Word{Server: 9, Time: 1790000100_000000, Checkpoint: s.checkpoint.Hash()}
		spans := []chain.Span{s.checkpoint.Span(), {Indexes: chain.Range{First: 2, Last: 4}}}
		upToIndex3 := chain.WordNonce{1, 2, 3, 15: 3}
		w.SetHeldNow(upToIndex3, spans, func(index uint32) chain.Mark { return s.batches[index-1].Mark() })
		w.Sign(s.Cluster.ID(), key)
		edit(&w)
		return vector{Name: name, Expect: expect, Bytes: w.Append(nil)}
	}
	return []vector{
		say("held, with a hole", "ok", key, chain.WordHeld, chain.Range{First: 0, Last: 2}, chain.Range{First: 4, Last: chain.MaxEpochBatches}),
		say("nothing held", "ok", key, chain.WordHeld),
		say("over its allowance", "ok", key, chain.WordOverAllowance, chain.Only(3)),
		otherKind,
		say("a retired key", "signature", s.retired, chain.WordHeld, chain.Only(0)),
		say("an unknown kind", "malformed", key, chain.WordHeldNow+1),
		say("ranges that overlap", "malformed", key, chain.WordHeld, chain.Range{First: 0, Last: 2}, chain.Only(2)),
		say("a range that runs backwards", "malformed", key, chain.WordHeld, chain.Range{First: 2, Last: 1}),
		say("an index that no epoch has", "malformed", key, chain.WordHeld, chain.Only(chain.MaxEpochBatches+1)),
		oneOfFive("the third of five under one signature", "ok", func(*chain.Word) {}),
		oneOfFive("its neighbour's indexes", "signature", func(w *chain.Word) { w.Indexes[0] = chain.Only(3) }),
		oneOfFive("another leaf", "signature", func(w *chain.Word) { w.Leaf++ }),
		oneOfFive("another size, with the same path", "signature", func(w *chain.Word) { w.TreeSize++ }),
		oneOfFive("a path that is too short", "signature", func(w *chain.Word) { w.Path = w.Path[1:] }),
		oneOfFive("a tree that is too large", "malformed", func(w *chain.Word) { w.TreeSize = chain.MaxWordsSigned + 1 }),
		forNonce("held now", "ok", func(*chain.Word) {}),
		forNonce("another nonce", "signature", func(w *chain.Word) { w.Nonce[0]++ }),
		forNonce("another digest", "signature", func(w *chain.Word) { w.Digests[1][0]++ }),
		forNonce("a range without its digest", "malformed", func(w *chain.Word) { w.Digests = w.Digests[:1] }),
	}
}

func (s *scene) runVectors() []vector {
	var shares, headers []chain.Share
	for _, b := range s.batches {
		shares, headers = append(shares, fixture.ShareOf(b, 6)), append(headers, chain.Share{SignedHeader: b.SignedHeader})
	}
	run := chain.AppendRun(nil, shares)
	return []vector{
		{Name: "four shares", Expect: "ok", Bytes: run},
		{Name: "three headers", Expect: "ok", Bytes: chain.AppendRun(nil, headers[1:])},
		{Name: "a byte short", Expect: "malformed", Bytes: run[:len(run)-1]},
		{Name: "a uvar that is not minimal", Expect: "malformed", Bytes: slices.Concat(run[:64], []byte{0x81, 0}, run[65:])},
	}
}

// writeVectors takes each outcome from the lists above, and each result from
// the code: from then on the files hold the code to it.
func writeVectors(t *testing.T) {
	s := newScene()
	unwrap, secrets := s.keyVectors()
	files := map[string][]byte{"cluster": s.Cluster.Marshal()}
	for kind, vectors := range map[string][]vector{"clusters": s.clusterVectors(), "batches": s.batchVectors(), "unwrap": unwrap,
		"secrets": secrets, "receipts": s.receiptVectors(), "statements": s.statementVectors(), "words": s.wordVectors(), "runs": s.runVectors(),
		"cuts": s.cutVectors(), "answers": s.answerVectors()} {
		for i := range vectors {
			_, vectors[i].Result = checks[kind](s.Cluster, &vectors[i])
		}
		files[kind] = append(must(json.MarshalIndent(vectors, "", "  ")), '\n')
	}
	for kind, b := range files {
		if err := os.WriteFile(filepath.Join(vectorDir, kind+".json"), b, 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
