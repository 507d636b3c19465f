package chain_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// These vectors bring their own cluster, so that they can be written without touching those of unmarked epochs.
func TestVectorsOfAgreement(t *testing.T) {
	if *update {
		text := append(must(json.MarshalIndent(agreementVectors(), "", "  ")), '\n')
		must(0, os.WriteFile(filepath.Join(vectorDir, "agreement.json"), text, 0o644))
	}
	for _, v := range readVectors(t, "agreement") {
		outcome, got := checkAgreement(&v)
		if outcome != v.Expect || !reflect.DeepEqual(got, v.Result) {
			t.Errorf("%s: got %s with %+v\nwant %s with %+v", v.Name, outcome, got, v.Expect, v.Result)
		}
	}
}

func checkAgreement(v *vector) (string, result) {
	cluster, err := trust.ParseCluster([]byte(v.File))
	if errors.Is(err, trust.ErrTampered) {
		return "signature", result{}
	}
	if err != nil {
		return "malformed", result{}
	}
	last, err := chain.ParseLastSaved(v.Bytes)
	if err != nil {
		return "malformed", result{}
	}
	res := result{CheckpointHash: slice(last.Checkpoint.Hash()), Fingerprints: []hexBytes{slice(last.Header.Fingerprint)}, BatchName: slice(last.Header.Name())}
	switch {
	case last.Checkpoint.Verify(cluster, nil) != nil:
		return "checkpoint-signature", res
	case !last.Valid(cluster):
		return "not-saved", res
	}
	return "ok", res
}

func agreementVectors() (all []vector) {
	s := &scene{World: fixture.NewWithoutAgreement()}
	h := s.Enroll("web-1", 1)
	unmarked := chain.LastSaved{Checkpoint: h.Begin(), Header: h.Batch(chain.Turn, []byte("before")).SignedHeader}
	s.SwitchToAgreement()
	marked := chain.LastSaved{Checkpoint: h.Begin(), Header: h.Batch(chain.More, []byte("after")).SignedHeader}
	file := string(s.Cluster.Marshal())

	add := func(name, expect, file string, encoded []byte) {
		v := vector{Name: name, Expect: expect, File: file, Bytes: encoded}
		_, v.Result = checkAgreement(&v)
		all = append(all, v)
	}
	withReceipts := func(last chain.LastSaved, hash chain.Hash) []byte {
		last.Receipts = s.receipts(hash)[:7]
		return last.Append(nil)
	}
	withMark := func(last chain.LastSaved, isMarked bool) chain.LastSaved {
		last.Checkpoint = new(*last.Checkpoint)
		last.Checkpoint.Marked = isMarked
		return last
	}
	spoiled := marked.Header
	spoiled.Signature[0] ^= 1
	good := withReceipts(marked, marked.Header.Name())
	markOfZero := slices.Clone(good)
	const lengthSize = 2
	markOfZero[lengthSize+len(marked.Checkpoint.Append(nil))-1] = 0

	add("marked, with receipts for the name", "ok", file, good)
	add("marked, with receipts for the fingerprint", "not-saved", file, withReceipts(marked, marked.Header.Fingerprint))
	add("marked, with receipts for a copy with another signature", "not-saved", file, withReceipts(marked, spoiled.Name()))
	add("unmarked, with receipts for the fingerprint", "ok", file, withReceipts(unmarked, unmarked.Header.Fingerprint))
	add("unmarked, with receipts for the name", "not-saved", file, withReceipts(unmarked, unmarked.Header.Name()))
	add("the mark taken off", "checkpoint-signature", file, withReceipts(withMark(marked, false), marked.Header.Fingerprint))
	add("a mark put on", "checkpoint-signature", file, withReceipts(withMark(unmarked, true), unmarked.Header.Name()))
	add("a mark of zero", "malformed", file, markOfZero)
	add("the switch taken out", "signature", strings.Replace(file, "  \"agreement\": true,\n", "", 1), good)
	add("a signed file that spells out that it has no agreement", "malformed", s.signFile(strings.Replace(file, `"agreement": true`, `"agreement": false`, 1)), good)
	return all
}
