package chain_test

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This saves writing the vectors by hand. It is off because vectors that follow the code would catch no change of
// format. Turn it on only for a change that is meant. The gain was not measured. No journal entry is about this
// switch; the nearest is journal/second-verifier.md.
var update = flag.Bool("update", false, "write new test vectors; only for a new version of the formats")

const vectorDir = "../../../testdata"

type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode([]byte{}, text)
	return err
}

// A vector is one case; testdata/README.md describes the fields.
type vector struct {
	Name   string `json:"name"`
	Expect string `json:"expect"`

	File       string           `json:"file,omitempty"`
	Checkpoint hexBytes         `json:"checkpoint,omitempty"`
	Header     hexBytes         `json:"signed_header,omitempty"`
	Secret     hexBytes         `json:"secret,omitempty"`
	Shares     map[int]hexBytes `json:"shares,omitempty"`
	Server     *int             `json:"server,omitempty"`
	UnwrapKey  hexBytes         `json:"unwrap_key,omitempty"`
	Version    uint32           `json:"cluster_version,omitempty"`
	Hash       hexBytes         `json:"hash,omitempty"`
	Bytes      hexBytes         `json:"bytes,omitempty"`

	Result result `json:"result,omitzero"`
}

type result struct {
	ClusterID      hexBytes      `json:"cluster_id,omitempty"`
	Enrollment     hexBytes      `json:"enrollment,omitempty"` // its digest
	CheckpointHash hexBytes      `json:"checkpoint_hash,omitempty"`
	Fingerprints   []hexBytes    `json:"fingerprints,omitempty"`
	BatchName      hexBytes      `json:"batch_name,omitempty"`
	DigestOfMarks  hexBytes      `json:"digest_of_marks,omitempty"`
	WrongShares    []int         `json:"wrong_shares,omitempty"`
	EntryKey       hexBytes      `json:"first_entry_key,omitempty"`
	BatchKey       hexBytes      `json:"first_batch_key,omitempty"`
	Stamped        bool          `json:"stamped,omitempty"`
	Entries        []vectorEntry `json:"entries,omitempty"`
	Invalid        []uint64      `json:"invalid,omitempty"`
	End            chain.End     `json:"end,omitempty"`
	Refused        uint64        `json:"refused,omitempty"`
	Sources        []string      `json:"sources,omitempty"` // each as "trouble count name"
	Witnessed      int64         `json:"witnessed,omitempty"`
	Cuts           []hexBytes    `json:"cuts,omitempty"` // their bodies
	KeyShare       hexBytes      `json:"key_share,omitempty"`
	Ticket         hexBytes      `json:"ticket,omitempty"`
	Secret         hexBytes      `json:"secret,omitempty"`
}

type vectorEntry struct {
	Seq  uint64   `json:"seq"`
	Time int64    `json:"time"`
	Data hexBytes `json:"data"`
}

// checks gives, for each file of vectors, what a verifier makes of one.
var checks = map[string]func(*trust.Cluster, *vector) (string, result){
	"clusters": checkCluster, "batches": checkBatch, "unwrap": checkUnwrap, "secrets": checkSecret,
	"receipts": checkReceipts, "statements": checkStatement, "runs": checkRun,
	"cuts": checkCuts, "answers": checkAnswers, "words": checkWord,
}

func TestVectors(t *testing.T) {
	if *update {
		writeVectors(t)
	}
	cluster := must(trust.ParseCluster(must(os.ReadFile(filepath.Join(vectorDir, "cluster.json")))))
	for kind, check := range checks {
		for _, v := range readVectors(t, kind) {
			t.Run(kind+"/"+v.Name, func(t *testing.T) {
				outcome, got := check(cluster, &v)
				if outcome != v.Expect {
					t.Fatalf("the outcome is %q, want %q", outcome, v.Expect)
				}
				if !reflect.DeepEqual(got, v.Result) {
					t.Fatalf("got  %+v\nwant %+v", got, v.Result)
				}
			})
		}
	}
}

func readVectors(t testing.TB, kind string) (vectors []vector) {
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(vectorDir, kind+".json"))), &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("no vectors of %s (%v)", kind, err)
	}
	return vectors
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func slice(h chain.Hash) hexBytes { return h[:] }

func checkCluster(_ *trust.Cluster, v *vector) (string, result) {
	c, err := trust.ParseCluster([]byte(v.File))
	switch {
	case errors.Is(err, trust.ErrTampered):
		return "signature", result{}
	case err != nil:
		return "malformed", result{}
	}
	return "ok", result{ClusterID: slice(chain.Hash(c.ID()))}
}

func checkBatch(cluster *trust.Cluster, v *vector) (string, result) {
	var res result
	var h chain.SignedHeader
	r := codec.NewReader(v.Header)
	h.Read(r)
	c, err := chain.ParseCheckpoint(v.Checkpoint)
	if err != nil || r.Done() != nil {
		return "malformed", res
	}
	res.CheckpointHash, res.Fingerprints = slice(c.Hash()), []hexBytes{slice(h.Fingerprint)}
	if err := c.Verify(cluster, nil); errors.Is(err, trust.ErrForeign) {
		return "enrollment", res
	} else if err != nil {
		return "checkpoint-signature", res
	}
	if !h.SignedUnder(c, c.Hash()) {
		return "header-signature", res
	}
	var shares [disperse.Servers][]byte
	for i, s := range v.Shares {
		shares[i] = s
	}
	word, wrong := disperse.Recover(nil, h.Root, int(h.Size), &shares, 0)
	if word == nil {
		return "root", res
	}
	for i := range wrong.All() {
		res.WrongShares = append(res.WrongShares, i)
	}
	o, err := chain.NewOpener(c, (*disperse.Secret)(v.Secret))
	if err != nil {
		return "secret", res
	}
	entryKey, batchKey := seal.Ratchets(v.Secret, c.Context("epoch"))
	res.EntryKey, res.BatchKey = entryKey[:], batchKey[:]
	res.Stamped = o.IsStamped(&h.Header)
	contents, err := o.Open(&h.Header, word.Ciphertext(), nil, nil)
	if err != nil {
		return "decrypt", res
	}
	res.End, res.Refused = contents.End, contents.Notes.Refused
	for _, n := range contents.Notes.Sources {
		res.Sources = append(res.Sources, fmt.Sprintf("%d %d %s", n.Trouble, n.Count, n.Source))
	}
	for _, w := range contents.Notes.Witnessed {
		res.Witnessed, _ = chain.Saved(cluster, c.ClusterVersion, w.Checkpoint, w.Receipts)
	}
	for _, e := range contents.Entries {
		if e.Valid {
			res.Entries = append(res.Entries, vectorEntry{e.Seq, e.Time, bytes.Clone(e.Data)})
		} else {
			res.Invalid = append(res.Invalid, e.Seq)
		}
	}
	switch {
	case res.Invalid != nil:
		return "entry", res
	case contents.End != h.End:
		return "close", res
	}
	return "ok", res
}

func checkUnwrap(_ *trust.Cluster, v *vector) (string, result) {
	c := must(chain.ParseCheckpoint(v.Checkpoint))
	share, ticketSecret, err := c.Unwrap(*v.Server, must(ecdh.X25519().NewPrivateKey(v.UnwrapKey)))
	if err != nil {
		return "key-share", result{}
	}
	var h chain.SignedHeader
	h.Read(codec.NewReader(v.Header))
	ticket := h.Ticket(new(ticketSecret.Ratchet(h.Index)))
	return "ok", result{KeyShare: share[:], Ticket: ticket[:]}
}

func checkSecret(_ *trust.Cluster, v *vector) (string, result) {
	var shares [disperse.Servers]disperse.Secret
	var from disperse.Set
	for i, s := range v.Shares {
		shares[i], from = disperse.Secret(s), from.With(i)
	}
	secret, ok := must(chain.ParseCheckpoint(v.Checkpoint)).Secret(&shares, from)
	if !ok {
		return "secret", result{}
	}
	return "ok", result{Secret: secret[:]}
}

func checkReceipts(cluster *trust.Cluster, v *vector) (string, result) {
	r := codec.NewReader(v.Bytes)
	receipts := chain.ReadReceipts(r)
	if r.Done() != nil {
		return "malformed", result{}
	}
	witnessed, ok := chain.Saved(cluster, v.Version, chain.Hash(v.Hash), receipts)
	if !ok {
		return "not-saved", result{}
	}
	return "ok", result{Witnessed: witnessed}
}

func checkStatement(cluster *trust.Cluster, v *vector) (string, result) {
	var s chain.Statement
	r := codec.NewReader(v.Bytes)
	if s.Read(r); r.Done() != nil {
		return "malformed", result{}
	}
	if !s.Verify(cluster, v.Version) {
		return "signature", result{}
	}
	return "ok", result{}
}

func checkWord(cluster *trust.Cluster, v *vector) (string, result) {
	var w chain.Word
	r := codec.NewReader(v.Bytes)
	w.Read(r)
	if r.Done() != nil {
		return "malformed", result{}
	}
	if !w.Verify(cluster) {
		return "signature", result{}
	}
	return "ok", result{}
}

// Several of the false words have the signature of a good one, which a verifier may remember.
func TestAVerifierThatHasSeenGoodWordsPassesNoFalseOne(t *testing.T) {
	cluster := must(trust.ParseCluster(must(os.ReadFile(filepath.Join(vectorDir, "cluster.json")))))
	vectors := slices.DeleteFunc(readVectors(t, "words"), func(v vector) bool { return v.Expect == "malformed" })
	for _, first := range vectors {
		for _, second := range vectors {
			var verifier chain.WordVerifier
			for _, v := range []vector{first, second} {
				var w chain.Word
				w.Read(codec.NewReader(v.Bytes))
				if verifier.Verify(&w, cluster) != (v.Expect == "ok") {
					t.Errorf("in a row with %q and %q, %q is misjudged", first.Name, second.Name, v.Name)
				}
			}
		}
	}
}

func checkRun(_ *trust.Cluster, v *vector) (string, result) {
	var res result
	shares, err := chain.ParseRun(nil, v.Bytes)
	if err != nil {
		return "malformed", res
	}
	for _, s := range shares {
		res.Fingerprints = append(res.Fingerprints, slice(s.Fingerprint))
	}
	indexes := chain.Range{First: shares[0].Index, Last: shares[len(shares)-1].Index}
	res.DigestOfMarks = slice(chain.DigestOfMarks(indexes, func(index uint32) chain.Mark { return shares[index-indexes.First].Mark() }))
	return "ok", res
}
