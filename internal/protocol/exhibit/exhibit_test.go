package exhibit

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

var update = flag.Bool("update", false, "write new test vectors")

const vectorsFile = "../../../testdata/exhibits.json"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A draft is an exhibit of the second of a host's three batches, with every key at hand.
type draft struct {
	Exhibit
	t       testing.TB
	world   *fixture.World
	host    *fixture.Host
	trusted *trust.Cluster
	key     ed25519.PrivateKey
	epoch   *Epoch
	batch   *Batch
	sealed  []*chain.Batch
	edit    func(file []byte) []byte // after it is signed
}

func newDraft(t testing.TB) *draft {
	w := fixture.NewWith(true)
	d := &draft{t: t, world: w, host: w.Enroll("web-1", 1), trusted: w.Cluster, edit: bytes.Clone}
	d.Exhibit = Exhibit{ClusterFile: w.Cluster.Marshal(), Case: "Karst v. Müller", Program: "a test", Made: d.host.Now}
	d.key, d.Grant = w.Investigator("web-*")
	d.epoch = &Epoch{Checkpoint: d.host.Begin()}
	for server := range disperse.Quorum {
		receipt := chain.Receipt{Commit: chain.Commit{Server: uint8(server), Time: d.host.Now + int64(server), Size: 1}}
		receipt.Sign(w.Cluster.ID(), d.epoch.Checkpoint.Hash(), w.Servers[server].Link())
		d.epoch.Receipts = append(d.epoch.Receipts, receipt)
	}
	for _, entries := range []string{"earlier", "neighbour chosen", "later"} {
		d.sealed = append(d.sealed, d.host.Batch(chain.More, bytes.Fields([]byte(entries))...))
	}
	d.batch = d.show(d.sealed[1], 1)
	return d.clone()
}

func (d *draft) clone() *draft {
	c := *d
	c.Grant, c.batch = new(*d.Grant), new(*d.batch)
	c.batch.Ciphertext = bytes.Clone(d.batch.Ciphertext)
	c.epoch = &Epoch{Checkpoint: new(*d.epoch.Checkpoint), Receipts: slices.Clone(d.epoch.Receipts), Batches: []*Batch{c.batch}}
	c.Epochs = []*Epoch{c.epoch}
	return &c
}

func (d *draft) file() []byte { return d.edit(d.Sign(d.key)) }

func (d *draft) show(b *chain.Batch, chosen ...uint32) *Batch {
	opener, err := chain.NewOpener(d.epoch.Checkpoint, new(d.world.Secret(d.epoch.Checkpoint)))
	must(d.t, err)
	batch := &Batch{SignedHeader: b.SignedHeader, Ciphertext: b.Codeword.Ciphertext(), Key: opener.CipherKey(b.Index), Chosen: chosen}
	d.vouch(batch, disperse.Quorum)
	return batch
}

// vouch has the first servers give their words for a batch, in place of those that it has.
func (d *draft) vouch(batch *Batch, servers int) {
	for server := range servers {
		batch.Words[server] = UnsignedWord(&batch.SignedHeader, server, d.host.Now)
		batch.Words[server].Sign(d.world.Cluster.ID(), d.world.Servers[server].Link())
	}
}

// changeWord has one server sign another word.
func (d *draft) changeWord(change func(*chain.Word)) {
	change(&d.batch.Words[6])
	d.batch.Words[6].Sign(d.world.Cluster.ID(), d.world.Servers[6].Link())
}

// rewrite puts another plaintext at the batch's position. That takes nothing but the header key.
func (d *draft) rewrite(plaintext []byte) { d.rewriteUnder(seal.CipherKey{1}, plaintext) }

func (d *draft) rewriteUnder(key seal.CipherKey, plaintext []byte) {
	b := d.batch
	b.Key = key
	nonce, padded := make([]byte, 12), make([]byte, b.Size-28)
	copy(padded, plaintext)
	b.Ciphertext = b.Key.Cipher().Seal(nonce, nonce, padded, b.Bound())
	b.Root = disperse.Encode(b.Ciphertext).Root()
	b.Fingerprint = b.Sum()
	b.Signature = seal.Sign(d.host.Epoch.Signer.Key, b.Fingerprint[:])
}

// twoEntries returns a plaintext whose tags are zeros, and whose second entry comes some microseconds after the first.
func (d *draft) twoEntries(after int64) (plaintext []byte) {
	for _, delta := range []int64{d.batch.MinTime - d.epoch.Checkpoint.Time, after} {
		plaintext = codec.Varint(codec.Uvarint(plaintext, len("forged")), delta)
		plaintext = append(append(plaintext, "forged"...), make([]byte, len(seal.Tag{}))...)
	}
	return plaintext
}

// rekey has the authority replace the keys of some servers.
func (d *draft) rekey(servers ...int) *trust.Cluster {
	next := d.world.Cluster.Successor()
	for _, server := range servers {
		keys := fixture.New().Cluster.Servers[server].Current()
		keys.Since = next.Version
		next.Servers[server].Keys = append(next.Servers[server].Keys, keys)
	}
	must(d.t, next.Sign(d.world.Authority))
	return next
}

func (d *draft) signGrant() { must(d.t, d.Grant.Sign(d.world.Cluster, d.world.Authority)) }

// Unless it says otherwise, each case is signed again by the investigator.
func (d *draft) stop() *trust.Retirement {
	life := d.epoch.Checkpoint.Enrollment.LifeName()
	d.Orders = []trust.Retirement{*d.world.Stop(life.Host, life.Life, time.Now())}
	return &d.Orders[0]
}

// retire gives the exhibit the order with which an expiry ends the life, which may have taken the place of one to stop it.
func (d *draft) retire() *trust.Retirement {
	order, last := d.stop(), d.epoch.Checkpoint
	order.Enrollment, order.Epoch, order.Checkpoint = last.Enrollment.Digest(), last.Epoch, last.Hash()
	must(d.t, order.Sign(d.world.Cluster, d.world.Authority))
	return order
}

// date makes it an exhibit of the second and fourth of another host's batches, a day after the next checkpoint was saved.
func (d *draft) date() *Sequel {
	d.host = d.world.Enroll("web-3", 1)
	d.epoch.Checkpoint, d.epoch.Receipts, d.sealed = d.host.Begin(), nil, nil
	sequel := new(Sequel)
	for range 5 {
		d.sealed = append(d.sealed, d.host.Batch(chain.More, []byte("dated")))
	}
	for _, b := range d.sealed[2:] {
		sequel.Headers = append(sequel.Headers, b.Header)
	}
	tip := d.host.Tip
	d.sealed = append(d.sealed, d.host.Batch(chain.More, []byte("late")))
	d.host.Tip.Batch = tip.Batch // the checkpoint does not descend from that sixth
	sequel.Checkpoint = d.host.Begin()
	for server := range disperse.Quorum {
		receipt := chain.Receipt{Commit: chain.Commit{Server: uint8(server), Time: d.host.Now + int64(server), Size: 1}}
		receipt.Sign(d.world.Cluster.ID(), sequel.Checkpoint.Hash(), d.world.Servers[server].Link())
		sequel.Receipts = append(sequel.Receipts, receipt)
	}
	d.host.Now += (24 * time.Hour).Microseconds()
	d.epoch.Batches = []*Batch{d.show(d.sealed[1], 0), d.show(d.sealed[3], 0)}
	d.epoch.Sequel = sequel
	return sequel
}

func (d *draft) backdateWords(servers int) {
	for _, batch := range d.epoch.Batches {
		for server := range servers {
			batch.Words[server].Time -= (48 * time.Hour).Microseconds()
			batch.Words[server].Sign(d.world.Cluster.ID(), d.world.Servers[server].Link())
		}
	}
}

var cases = []struct {
	name, expect string
	change       func(d *draft)
}{
	{"one line", "ok", func(*draft) {}},
	{"no receipts", "ok", func(d *draft) { d.epoch.Receipts = nil }},
	{"three batches", "ok", func(d *draft) {
		d.epoch.Batches = []*Batch{d.show(d.sealed[0], 0), d.show(d.sealed[1], 0, 1), d.show(d.sealed[2], 0)}
	}},
	{"the authority has stopped the life", "ok", func(d *draft) { d.stop() }},
	{"an order to stop with another date", "stop", func(d *draft) { d.stop().Date = time.Unix(1, 0) }},
	{"the authority has retired the life", "ok", func(d *draft) { d.retire() }},
	{"an order of retirement with another date", "stop", func(d *draft) { d.retire().Date = time.Unix(1, 0) }},
	{"a server was re-keyed since", "ok", func(d *draft) { d.trusted = d.rekey(2) }},
	{"four servers were re-keyed since, whose old keys could set the date", "ok", func(d *draft) { d.trusted = d.rekey(0, 1, 2, 3) }},
	{"the host was revoked since", "ok", func(d *draft) {
		d.trusted = d.world.Cluster.Successor()
		d.trusted.Revoked = []trust.Key{d.host.Enrollment.Link}
		must(d.t, d.trusted.Sign(d.world.Authority))
	}},
	{"the header key with seven servers' keys, which is beyond the promise", "ok", func(d *draft) {
		d.rewrite(append(d.twoEntries(0), 0, 5, 8, 1, 1, 'f', 1, 'u', 1, 0, 2))
		d.vouch(d.batch, disperse.Quorum)
	}},
	{"malformed notes leave the entries", "ok", func(d *draft) {
		d.rewrite(append(d.twoEntries(0), 99))
		d.vouch(d.batch, disperse.Quorum)
	}},

	{"the header key alone", "words", func(d *draft) { d.rewrite(d.twoEntries(0)) }},
	{"the header key with six servers' keys", "words", func(d *draft) {
		d.rewrite(d.twoEntries(0))
		d.vouch(d.batch, disperse.Quorum-1)
	}},
	{"one server's word twice", "words", func(d *draft) { d.batch.Words[6] = d.batch.Words[0] }},
	{"a word in another server's name", "words", func(d *draft) { d.changeWord(func(w *chain.Word) { w.Server = 9 }) }},
	{"a word that names no fingerprint", "words", func(d *draft) { d.changeWord(func(w *chain.Word) { w.Kind = chain.WordHeld }) }},
	{"a word in answer to a host", "words", func(d *draft) { d.changeWord(func(w *chain.Word) { w.Nonce[0] = 1 }) }},
	{"a word for the next batch", "words", func(d *draft) { d.batch.Words[6] = d.show(d.sealed[2]).Words[6] }},
	{"a word under a key that the exhibit's own file has retired", "words", func(d *draft) { d.ClusterFile = d.rekey(2).Marshal() }},
	{"all servers without the header key", "header-signature", func(d *draft) {
		d.rewrite(d.twoEntries(0))
		d.batch.Signature = d.sealed[1].Signature
		d.vouch(d.batch, disperse.Quorum)
	}},
	{"another ciphertext and key under the host's header", "root", func(d *draft) {
		d.rewrite(d.twoEntries(0))
		d.batch.SignedHeader = d.sealed[1].SignedHeader
	}},
	{"another key", "decrypt", func(d *draft) { d.batch.Key[0]++ }},
	{"an entry outside its header's times", "entry", func(d *draft) {
		d.rewrite(d.twoEntries(-1))
		d.vouch(d.batch, disperse.Quorum)
	}},
	{"an entry that runs past the end", "entry", func(d *draft) {
		d.rewrite([]byte{0xff, 0x7f})
		d.vouch(d.batch, disperse.Quorum)
	}},
	{"another host's name", "enrollment", func(d *draft) { d.epoch.Checkpoint.Enrollment.Host = "web-2" }},
	{"a backdated checkpoint", "checkpoint-signature", func(d *draft) { d.epoch.Checkpoint.Time-- }},
	{"a backdated receipt", "not-saved", func(d *draft) { d.epoch.Receipts[3].Time-- }},
	{"an unmarked epoch, of which honest servers can hold rivals", "unmarked", func(d *draft) {
		host := d.world.Enroll("web-2", 1)
		d.epoch.Checkpoint, d.epoch.Receipts = host.BeginWithMark(false), nil
		d.epoch.Batches = []*Batch{d.show(host.Batch(chain.More, []byte("old")), 0)}
	}},

	{"a grant for other hosts", "grant", func(d *draft) { d.key, d.Grant = d.world.Investigator("db-*") }},
	{"a grant of another authority", "grant", func(d *draft) { d.key, d.Grant = fixture.New().Investigator("*") }},
	{"a watcher's grant", "grant", func(d *draft) {
		d.Grant.NoEntries = true
		d.signGrant()
	}},
	{"another choice, not signed again", "signature", func(d *draft) {
		d.edit = func(file []byte) []byte {
			file[len(file)-1-ed25519.SignatureSize] = 0
			return file
		}
	}},
	{"the cluster file of another authority", "malformed", func(d *draft) { d.ClusterFile = fixture.New().Cluster.Marshal() }},
	{"one batch twice", "malformed", func(d *draft) { d.epoch.Batches = []*Batch{d.batch, d.batch} }},
	{"one entry chosen twice", "malformed", func(d *draft) { d.batch.Chosen = []uint32{1, 1} }},
	{"a choice beyond the batch", "malformed", func(d *draft) { d.batch.Chosen = []uint32{2} }},
	{"no choice", "malformed", func(d *draft) { d.batch.Chosen = nil }},
	{"no batch", "malformed", func(d *draft) { d.epoch.Batches = nil }},
	{"no epoch", "malformed", func(d *draft) { d.Epochs = nil }},
	{"a case that steers a terminal", "malformed", func(d *draft) { d.Case = "\x1b[2J" }},
	{"a byte more", "malformed", func(d *draft) { d.edit = func(file []byte) []byte { return append(file, 0) } }},

	{"a batch that two keys decrypt, under the one that it commits to", "ok", func(d *draft) { d.batch.Key = d.sealForTwoKeys(ratchetsKey)[ratchetsKey] }},
	{"a batch that two keys decrypt, under the other", "decrypt", func(d *draft) { d.batch.Key = d.sealForTwoKeys(ratchetsKey)[thiefsKey] }},
	{"a batch that two keys decrypt, and that commits to neither", "ok", func(d *draft) { d.batch.Key = d.sealForTwoKeys(noKey)[ratchetsKey] }},

	{"a sequel", "ok", func(d *draft) { d.date() }},
	{"a sequel after an order", "ok", func(d *draft) {
		d.date()
		d.stop()
	}},
	{"a sequel of the last batch", "ok", func(d *draft) {
		d.date().Headers = nil
		d.epoch.Batches = []*Batch{d.show(d.sealed[4], 0)}
	}},
	{"a sequel with three receipts under retired keys", "ok", func(d *draft) {
		d.date()
		d.trusted = d.rekey(0, 1, 2)
	}},
	{"a sequel with four receipts under retired keys", "ok", func(d *draft) {
		d.date()
		d.trusted = d.rekey(0, 1, 2, 3)
	}},
	{"a sequel that ends too soon", "sequel", func(d *draft) {
		sequel := d.date()
		sequel.Headers = sequel.Headers[:2]
	}},
	{"a sequel of a later batch", "sequel", func(d *draft) {
		d.date()
		d.epoch.Batches[0] = d.show(d.sealed[0], 0)
	}},
	{"a batch that the sequel's checkpoint does not descend from", "sequel", func(d *draft) {
		d.date()
		d.epoch.Batches = append(d.epoch.Batches, d.show(d.sealed[5], 0))
	}},
	{"a sequel with a backdated receipt", "not-saved", func(d *draft) { d.date().Receipts[3].Time-- }},
	{"a sequel whose checkpoint is not the host's", "checkpoint-signature", func(d *draft) { d.date().Checkpoint.Signature[0]++ }},
	{"words that three liars and a retired key have backdated", "ok", func(d *draft) {
		d.date()
		d.epoch.Sequel = nil
		d.backdateWords(4)
		d.trusted = d.rekey(0)
	}},
}

// A vector's exhibit is so many bytes of the first one's, and then its own.
type vector struct {
	Name    string `json:"name"`
	File    string `json:"file,omitempty"`
	OfFirst int    `json:"of_first,omitzero"`
	Bytes   string `json:"bytes"`
	Expect  string `json:"expect"`
	Result  result `json:"result,omitzero"`
}

type result struct {
	Lines     []string `json:"lines"`
	Extra     int      `json:"extra,omitzero"`
	Witnessed int64    `json:"witnessed,omitzero"`
	Rekeyed   []int    `json:"rekeyed,omitempty"`
	Revoked   int      `json:"revoked,omitzero"`
	Retired   int      `json:"retired,omitzero"`
	InDoubt   bool     `json:"in_doubt,omitzero"`

	Uncommitted int   `json:"uncommitted,omitzero"`
	ExistedBy   int64 `json:"existed_by,omitzero"` // unless it is that of all the words
	Undated     bool  `json:"undated,omitzero"`
}

var steps = map[error]string{
	codec.ErrMalformed: "malformed", trust.ErrOtherCluster: "malformed", ErrGrant: "grant", ErrUnsigned: "signature",
	trust.ErrForeign: "enrollment", chain.ErrCheckpointSignature: "checkpoint-signature", ErrUnmarked: "unmarked", ErrReceipts: "not-saved",
	ErrHeader: "header-signature", ErrWords: "words", ErrRoot: "root", ErrStop: "stop", ErrSequel: "sequel", chain.ErrDecrypt: "decrypt", chain.ErrEntry: "entry",
}

func outcome(trusted *trust.Cluster, file []byte) (step string, got result) {
	p, err := Verify(trusted, file)
	for known, step := range steps {
		if errors.Is(err, known) && p == nil {
			return step, got
		}
	}
	if err != nil {
		return err.Error(), got
	}
	got = result{Extra: p.Extra(), Rekeyed: slices.Collect(p.RetiredKeys.All()), Revoked: len(p.RevokedLives), InDoubt: p.Entries[0].DateIsInDoubt}
	got.Uncommitted, got.Retired = p.Uncommitted(), len(p.RetiredLives)
	for _, e := range p.Entries {
		if e.IsChosen {
			got.Lines = append(got.Lines, fmt.Sprintf("%s/%d:%d %d [%s] [%s] %s", e.Host, e.Life, e.Seq, e.Time.UnixMicro(), e.Source, e.Sender, e.Data))
		}
		if !e.Witnessed.IsZero() {
			got.Witnessed = e.Witnessed.UnixMicro()
		}
		got.Undated = e.ExistedBy.IsZero()
		if !got.Undated && !e.ExistedBy.Equal(e.Held) {
			got.ExistedBy = e.ExistedBy.UnixMicro()
		}
	}
	return "ok", got
}

func TestEachForgeryIsRefusedAtItsOwnStep(t *testing.T) {
	honest := newDraft(t)
	first := honest.file()
	var vectors []vector
	for i, c := range cases {
		d := honest.clone()
		c.change(d)
		file := d.file()
		v := vector{Name: c.name}
		v.Expect, v.Result = outcome(d.trusted, file)
		if v.Expect != c.expect {
			t.Errorf("%s: got %q, want %q", c.name, v.Expect, c.expect)
		}
		if i == 0 || d.trusted != honest.trusted {
			v.File = string(d.trusted.Marshal())
		}
		for i > 0 && v.OfFirst < min(len(first), len(file)) && file[v.OfFirst] == first[v.OfFirst] {
			v.OfFirst++
		}
		v.Bytes = hex.EncodeToString(file[v.OfFirst:])
		vectors = append(vectors, v)
	}
	if *update {
		text, err := json.MarshalIndent(vectors, "", " ")
		must(t, err)
		must(t, os.WriteFile(vectorsFile, append(text, '\n'), 0o644))
	}
}

// eachVector passes on each with its trusted cluster file and its whole exhibit.
func eachVector(t testing.TB, use func(v vector, trusted *trust.Cluster, file []byte)) {
	text, err := os.ReadFile(vectorsFile)
	must(t, err)
	var vectors []vector
	must(t, json.Unmarshal(text, &vectors))
	if len(vectors) != len(cases) {
		t.Fatalf("there are %d vectors for %d cases", len(vectors), len(cases))
	}
	for _, v := range vectors {
		if v.File == "" {
			v.File = vectors[0].File
		}
		trusted, err := trust.ParseCluster([]byte(v.File))
		must(t, err)
		file, err := hex.DecodeString(vectors[0].Bytes[:2*v.OfFirst] + v.Bytes)
		must(t, err)
		use(v, trusted, file)
	}
}

func TestExhibitVectors(t *testing.T) {
	eachVector(t, func(v vector, trusted *trust.Cluster, file []byte) {
		if step, got := outcome(trusted, file); step != v.Expect || !reflect.DeepEqual(got, v.Result) {
			t.Errorf("%s: got %s %+v, want %s %+v", v.Name, step, got, v.Expect, v.Result)
		}
	})
}

func TestAnExhibitOpensOneBatchAndHasNoKeyToAnother(t *testing.T) {
	d := newDraft(t)
	file := d.file()
	_, got := outcome(d.trusted, file)
	if len(got.Lines) != 1 || !strings.HasPrefix(got.Lines[0], "web-1/1:3 ") || !strings.HasSuffix(got.Lines[0], " chosen") || got.Extra != 1 || got.Witnessed != d.epoch.Receipts[3].Time {
		t.Errorf("it shows %+v", got)
	}
	secret := d.world.Secret(d.epoch.Checkpoint)
	entryKey, batchKey := seal.Ratchets(secret[:], d.epoch.Checkpoint.Context("epoch"))
	forbidden := [][32]byte{secret}
	for index := uint32(1); index <= 4; index++ {
		forbidden = append(forbidden, entryKey, batchKey)
		if index != d.batch.Index {
			forbidden = append(forbidden, batchKey.CipherKey())
		}
		entryKey.Step()
		batchKey.Step()
	}
	for i, key := range forbidden {
		if bytes.Contains(file, key[:]) {
			t.Errorf("it has forbidden key %d", i)
		}
	}
}

func TestWhatTheAuthorityHasDoneSinceIsNamed(t *testing.T) {
	d := newDraft(t)
	newer := d.rekey(2).Successor()
	newer.Revoked = []trust.Key{d.Grant.Link, d.host.Enrollment.Link}
	must(t, newer.Sign(d.world.Authority))
	p, err := Verify(newer, d.file())
	must(t, err)
	if !p.SignerRevoked || p.RetiredKeys != disperse.Set(0).With(2) || len(p.RevokedLives) != 1 {
		t.Errorf("signer revoked: %t; retired: %010b; lives revoked: %v", p.SignerRevoked, p.RetiredKeys, p.RevokedLives)
	}
}

// Three retired keys and one liar can move the fourth earliest receipt.
func TestADateThatRetiredKeysHaveSetIsInDoubt(t *testing.T) {
	d := newDraft(t)
	rekeyed := d.rekey(0, 1, 2)
	if step, got := outcome(rekeyed, d.file()); step != "ok" || got.InDoubt {
		t.Errorf("with true receipts: %s, %+v", step, got)
	}
	for server := range 4 {
		receipt := &d.epoch.Receipts[server]
		receipt.Time -= 3600e6
		receipt.Sign(d.world.Cluster.ID(), d.epoch.Checkpoint.Hash(), d.world.Servers[server].Link())
	}
	if step, got := outcome(rekeyed, d.file()); step != "ok" || !got.InDoubt {
		t.Errorf("with backdated ones: %s, %+v", step, got)
	}
}

// The receipts of the servers 0 to 6 are a microsecond apart.
func TestALineExistedWhenFourPresentKeysHadSignedForTheNextCheckpoint(t *testing.T) {
	d := newDraft(t)
	receipts := d.date().Receipts
	for _, c := range []struct {
		trusted *trust.Cluster
		want    int64
	}{{d.trusted, receipts[3].Time}, {d.rekey(0, 1, 2), receipts[6].Time}, {d.rekey(0, 1, 2, 3), time.Time{}.UnixMicro()}} {
		p, err := Verify(c.trusted, d.file())
		must(t, err)
		for _, e := range p.Entries {
			if e.ExistedBy.UnixMicro() != c.want {
				t.Errorf("with the keys %010b retired, entry %d existed by %d, want %d", p.RetiredKeys, e.Seq, e.ExistedBy.UnixMicro(), c.want)
			}
		}
	}
}

func TestThreeLiarsAndARetiredKeyCannotMakeALineLookOld(t *testing.T) {
	d := newDraft(t)
	want := d.date().Receipts[4].Time
	d.backdateWords(4)
	if step, got := outcome(d.rekey(0), d.file()); got.ExistedBy != want {
		t.Errorf("%s, %+v; want that it existed by %d", step, got, want)
	}
}

// Whoever has a grant can sign again. One changed byte must then still not give another line.
func TestNoChangedByteGivesAnotherLine(t *testing.T) {
	d := newDraft(t)
	file := d.file()
	_, want := outcome(d.trusted, file)
	end := len(file) - ed25519.SignatureSize
	const stride = 7 // shorter than any hash, key, time or sequence number
	for at := 0; at < len(file); at += stride {
		changed := bytes.Clone(file)
		changed[at] ^= 4
		if step, _ := outcome(d.trusted, changed); step == "ok" {
			t.Fatalf("it passes with byte %d changed", at)
		}
		if step, _ := outcome(d.trusted, file[:at]); step == "ok" {
			t.Fatalf("its first %d bytes pass", at)
		}
		copy(changed[end:], ed25519.Sign(d.key, signedFor(changed[len(FirstLine):end])))
		if step, got := outcome(d.trusted, changed); step == "ok" && !reflect.DeepEqual(got, want) {
			t.Fatalf("signed again with byte %d changed, it shows %+v", at, got)
		}
	}
}

func FuzzExhibit(f *testing.F) {
	eachVector(f, func(_ vector, _ *trust.Cluster, file []byte) {
		f.Add(file[len(FirstLine) : len(file)-ed25519.SignatureSize])
	})
	fuzz.Run(f, func(t *testing.T, body []byte) {
		if x, err := parse(body); err == nil && !bytes.Equal(x.append(nil), body) {
			t.Fatal("it has two encodings")
		}
	})
}
