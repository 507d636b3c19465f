package chain_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The first of these vectors brings the cluster file for all of them.
func TestVectorsOfRegistrars(t *testing.T) {
	if *update {
		text := append(must(json.MarshalIndent(registrarVectors(), "", "  ")), '\n')
		must(0, os.WriteFile(filepath.Join(vectorDir, "registrars.json"), text, 0o644))
	}
	vectors := readVectors(t, "registrars")
	cluster := must(trust.ParseCluster([]byte(vectors[0].File)))
	for _, v := range vectors {
		outcome, got := checkRegistrars(cluster, &v)
		if outcome != v.Expect || !reflect.DeepEqual(got, v.Result) {
			t.Errorf("%s: got %s with %+v\nwant %s with %+v", v.Name, outcome, got, v.Expect, v.Result)
		}
	}
}

func checkRegistrars(cluster *trust.Cluster, v *vector) (string, result) {
	if v.Checkpoint == nil {
		return checkStatedRetirements(cluster, v.Bytes), result{}
	}
	c, err := chain.ParseCheckpoint(v.Checkpoint)
	if err != nil {
		return "malformed", result{}
	}
	res := result{Enrollment: slice(chain.Hash(c.Enrollment.Digest()))}
	err = c.Verify(cluster, nil)
	switch {
	case errors.Is(err, chain.ErrCheckpointSignature):
		return "checkpoint-signature", res
	case err != nil:
		return "enrollment", res
	}
	return "ok", res
}

func checkStatedRetirements(cluster *trust.Cluster, encoded []byte) string {
	var s chain.Statement
	r := codec.NewReader(encoded)
	s.Read(r)
	if r.Done() != nil {
		return "malformed"
	}
	if !s.Verify(cluster, cluster.Version) {
		return "signature"
	}
	for _, life := range s.Lives {
		for _, retirement := range []*trust.Retirement{life.Order, life.Notice} {
			if retirement != nil && retirement.Verify(cluster) != nil {
				return "retirement"
			}
		}
	}
	return "ok"
}

func registrarVectors() (all []vector) {
	w := fixture.New()
	listed, revoked := w.AddRegistrar("provisioning", "web-*"), w.AddRegistrar("earlier", "*")
	w.Cluster.RevokeKey(revoked.Key)
	must(0, w.Cluster.Sign(w.Authority))
	add := func(v vector) {
		_, v.Result = checkRegistrars(w.Cluster, &v)
		all = append(all, v)
	}

	checkpoint := func(name, expect string, c *chain.Checkpoint) {
		add(vector{Name: name, Expect: expect, Checkpoint: c.Append(nil)})
	}
	// The registrar's own key signs each of these, which Sign then finds to be in vain.
	signedWith := func(change func(*trust.Enrollment)) *chain.Checkpoint {
		h := listed.Enroll("web-1", 1)
		change(h.Enrollment)
		_ = h.Enrollment.Sign(w.Cluster, listed.Private)
		return h.Begin()
	}
	last := listed.Enroll("web-1", 1).Begin()
	checkpoint("a registrar's life", "ok", last)
	checkpoint("a life whose registrar is revoked", "ok", revoked.Enroll("db-1", 1).Begin())
	checkpoint("an unmarked epoch", "checkpoint-signature", listed.Enroll("web-1", 1).BeginWithMark(false))
	checkpoint("a host that it does not cover", "enrollment", signedWith(func(e *trust.Enrollment) { e.Host = "db-1" }))
	checkpoint("in another registrar's name", "enrollment", signedWith(func(e *trust.Enrollment) { e.Registrar = revoked.ID() }))
	checkpoint("in the authority's name", "enrollment", signedWith(func(e *trust.Enrollment) { e.Registrar = 0 }))

	statement := func(name, expect string, order, notice *trust.Retirement) {
		life := chain.Life{Life: 1, Epochs: chain.Only(1), Enrollment: last.Enrollment.Digest(), Order: order, Notice: notice}
		s := chain.Statement{Question: chain.Question{Host: "web-1", Window: chain.Whole}, State: chain.Ready, NamesEnrollments: true, Lives: []chain.Life{life}}
		s.Sign(w.Cluster.ID(), w.Servers[0].Link())
		add(vector{Name: name, Expect: expect, Bytes: s.Append(nil)})
	}
	now := time.Now()
	posing := listed.Notice(last, now)
	posing.Registrar = 0
	must(0, posing.Sign(w.Cluster, listed.Private))
	statement("a life that goes on", "ok", nil, nil)
	statement("an order", "ok", w.Order(last, now), nil)
	statement("a bare stop, and a notice", "ok", w.Stop("web-1", 1, now), listed.Notice(last, now))
	statement("a revoked registrar's notice", "retirement", nil, revoked.Notice(last, now))
	statement("an order that a registrar has signed", "retirement", posing, nil)
	statement("a notice in the place of an order", "malformed", listed.Notice(last, now), nil)
	statement("the order of another life", "malformed", w.Stop("web-1", 2, now), nil)

	all[0].File = string(w.Cluster.Marshal())
	return all
}
