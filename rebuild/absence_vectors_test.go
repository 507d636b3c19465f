package rebuild

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

var updateVectors = flag.Bool("update", false, "write new vectors, from fresh keys")

const absenceVectors = "../testdata/absence.json"

type absenceVector struct {
	Name   string        `json:"name"`
	Bytes  string        `json:"bytes"`
	Expect string        `json:"expect"`
	Result absenceResult `json:"result,omitzero"`
}

type absenceResult struct {
	Verdict  Verdict  `json:"verdict"`
	Entries  uint64   `json:"entries,omitzero"`
	Findings []string `json:"findings,omitempty"`
}

// vectorOf verifies a bundle under its own cluster file.
func vectorOf(t *testing.T, name string, bundle []byte) absenceVector {
	cluster, err := trust.ParseCluster(codec.NewReader(bundle[len(evidenceLine)+recordPrefix:]).Bytes(trust.MaxClusterSize))
	check(t, err)
	v := absenceVector{Name: name, Bytes: hex.EncodeToString(bundle), Expect: "malformed"}
	report, err := verify(t.Context(), cluster, bytes.NewReader(bundle), func(Entry) error { return nil }, nil)
	if err != nil {
		return v
	}
	v.Expect, v.Result = "ok", absenceResult{Verdict: report.Verdict, Entries: report.Entries}
	for _, f := range report.Findings {
		v.Result.Findings = append(v.Result.Findings, fmt.Sprintf("%s %d/%d", f.Kind, f.Life, f.First))
	}
	slices.Sort(v.Result.Findings)
	v.Result.Findings = slices.Compact(v.Result.Findings)
	return v
}

func TestTheVectorsOfAbsence(t *testing.T) {
	if *updateVectors {
		writeAbsenceVectors(t)
	}
	checkVectors(t, absenceVectors)
}

func checkVectors(t *testing.T, path string) {
	file, err := os.ReadFile(path)
	check(t, err)
	var vectors []absenceVector
	check(t, json.Unmarshal(file, &vectors))
	for _, want := range vectors {
		bundle, err := hex.DecodeString(want.Bytes)
		check(t, err)
		if got := vectorOf(t, want.Name, bundle); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %s %+v, want %s %+v", want.Name, got.Expect, got.Result, want.Expect, want.Result)
		}
	}
}

func writeAbsenceVectors(t *testing.T) {
	var vectors []absenceVector
	for _, one := range careers {
		c := newCareer(fixture.New())
		window := one.play(t, c)
		vectors = append(vectors, vectorOf(t, one.name, c.runLives(t, window, c.later...).evidence.Bytes()))
	}
	c := newCareer(fixture.New())
	c.dated(chain.Stop)
	vectors = append(vectors, vectorOf(t, "only three servers name the enrollment", c.forge(t, 3).evidence.Bytes()))
	whole := c.runLives(t, chain.Whole).evidence.Bytes()
	vectors = append(vectors, vectorOf(t, "the signer has recorded no verdict", c.withEnd(t, whole, 10)))
	vectors = append(vectors, vectorOf(t, "the signer has recorded a verdict that does not exist", c.withEnd(t, whole, 10, 6)))
	c.predatesAbsence = true
	earlier := c.runLives(t, times(c.Now-2*hour, c.Now-hour)).is(t, "open; valid; open-end 1")
	vectors = append(vectors, vectorOf(t, "a newcomer in the evidence of an earlier release", earlier.evidence.Bytes()))
	writeVectors(t, absenceVectors, append(vectors, earlierEvidenceUnderADatedGrant(t)...))
}

func earlierEvidenceUnderADatedGrant(t *testing.T) (vectors []absenceVector) {
	for _, one := range careers {
		c := newCareer(fixture.New())
		if window := one.play(t, c); c.beforeGrant > 0 {
			c.predatesUngranted = true
			evidence := c.runLives(t, window, c.later...).evidence.Bytes()
			vectors = append(vectors, vectorOf(t, one.name+", in the evidence of an earlier release", evidence))
		}
	}
	return vectors
}

// Promises 29 and 68.
func TestEarlierEvidenceOfALifeBeforeTheGrantStaysIncomplete(t *testing.T) {
	vectors := earlierEvidenceUnderADatedGrant(t)
	if len(vectors) == 0 {
		t.Fatal("no career has a life before its grant")
	}
	for _, v := range vectors {
		if v.Result.Verdict != Incomplete {
			t.Errorf("%s: got %s %+v", v.Name, v.Expect, v.Result)
		}
	}
}

func writeVectors(t *testing.T, path string, vectors []absenceVector) {
	file, err := json.MarshalIndent(vectors, "", " ")
	check(t, err)
	check(t, os.WriteFile(path, append(file, '\n'), 0o644))
}
