package chain_test

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

var cutDate = time.Unix(1790000100, 0).UTC()

func checkCuts(cluster *trust.Cluster, v *vector) (string, result) {
	_, cuts, err := expiry.ParseCuts(v.Bytes)
	if err != nil {
		return "malformed", result{}
	}
	for _, cut := range cuts {
		if cut.Verify(cluster) != nil {
			return "signature", result{}
		}
	}
	return "ok", result{}
}

func checkAnswers(cluster *trust.Cluster, v *vector) (string, result) {
	answers, err := expiry.ParseAnswers(v.Bytes)
	if err != nil {
		return "malformed", result{}
	}
	if v.File != "" {
		cluster = must(trust.ParseCluster([]byte(v.File)))
	}
	var res result
	plan := must(expiry.NewPlan(cluster, answers, answers.Date.Add(cluster.Retention())))
	for _, cut := range plan.Cuts {
		encoded := cut.Append(nil)
		res.Cuts = append(res.Cuts, encoded[:len(encoded)-len(cut.Signature)])
	}
	return "ok", res
}

// consent is to a cut at the scene's checkpoint.
func (s *scene) consent() expiry.Consent {
	c := s.checkpoint
	return expiry.Consent{
		Proposal:   expiry.Proposal{Stream: c.Stream(), Epoch: c.Epoch},
		Enrollment: c.Enrollment.Digest(),
		Checkpoint: c.Hash(),
		FirstSeq:   c.FirstSeq,
	}
}

func (s *scene) cutVectors() []vector {
	consent := s.consent()
	ordinary := trust.Cut{Host: "web-1", Life: 2, Enrollment: consent.Enrollment, Date: cutDate,
		Epoch: consent.Epoch, Checkpoint: consent.Checkpoint, FirstSeq: consent.FirstSeq, PassedOver: true}
	whole := trust.Cut{Host: "db-1", Life: 1, Enrollment: trust.Digest{1}, Date: cutDate, Epoch: trust.WholeLife, FirstSeq: 77}
	must(0, ordinary.Sign(s.Cluster, s.Authority))
	must(0, whole.Sign(s.Cluster, s.Authority))

	raised, atZero, byAServer := ordinary, ordinary, ordinary
	raised.Epoch++
	atZero.Epoch = 0
	must(0, byAServer.Sign(s.Cluster, s.Servers[0].Link()))
	file := func(cuts ...trust.Cut) hexBytes { return expiry.MarshalCuts(s.Cluster.Digest(), cuts) }
	return []vector{
		{Name: "a whole life, and one that passes over", Expect: "ok", Bytes: file(whole, ordinary)},
		{Name: "raised by an epoch", Expect: "signature", Bytes: file(raised)},
		{Name: "signed by a server", Expect: "signature", Bytes: file(byAServer)},
		{Name: "at epoch 0", Expect: "malformed", Bytes: file(atZero)},
	}
}

// answerVectors has the servers 3 to 9 answer. Only the cases that begin with "seven" give a cut.
func (s *scene) answerVectors() []vector {
	answer := func(name string, change func(*expiry.Answer)) vector {
		moment := (&expiry.Moment{3: {3}, 9: {9}}).ID()
		answers := expiry.Answers{Date: cutDate, Moment: moment, Obstacles: []expiry.Obstacle{{Stream: s.checkpoint.Stream(), Stop: expiry.AtHold}}}
		for server := 3; server < len(s.Servers); server++ {
			a := expiry.Answer{Server: uint8(server), Date: cutDate, ClusterFile: s.Cluster.Digest(), Moment: moment, Consents: []expiry.Consent{s.consent()}}
			change(&a)
			if a.Signature == (trust.Signature{}) {
				a.Sign(s.Cluster.ID(), s.Servers[a.Server].Link())
			}
			answers.Signed = append(answers.Signed, a)
		}
		return vector{Name: name, Expect: "ok", Bytes: answers.Marshal()}
	}
	last := func(change func(*expiry.Answer)) func(*expiry.Answer) {
		return func(a *expiry.Answer) {
			if a.Server == 9 {
				change(a)
			}
		}
	}
	good := answer("seven the same", func(*expiry.Answer) {})
	whole := answer("seven for a whole life, with different ends", func(a *expiry.Answer) {
		a.Consents[0].Epoch = trust.WholeLife
		a.Consents[0].Checkpoint = (trust.EndIsOld + trust.Ending(a.Server%2)).AsCheckpoint()
		a.Consents[0].FirstSeq += uint64(a.Server)
	})
	whole.File = string(s.Cluster.Marshal())
	return []vector{
		good,
		answer("no word of how a whole life ended", func(a *expiry.Answer) {
			a.Consents[0].Epoch = trust.WholeLife
			a.Consents[0].Checkpoint = [32]byte{}
			a.Consents[0].FirstSeq += uint64(a.Server)
		}),
		whole,
		answer("all pass over", func(a *expiry.Answer) { a.Consents[0].PassesOver = true }),
		answer("one server twice", last(func(a *expiry.Answer) { a.Server = 8 })),
		answer("one with another checkpoint", last(func(a *expiry.Answer) { a.Consents[0].Checkpoint[0]++ })),
		answer("one with another date", last(func(a *expiry.Answer) { a.Date = cutDate.Add(time.Second) })),
		answer("one with another cluster file", last(func(a *expiry.Answer) { a.ClusterFile[0]++ })),
		answer("one of another moment", last(func(a *expiry.Answer) { a.Moment[0]++ })),
		answer("one with a retired key", last(func(a *expiry.Answer) { a.Sign(s.Cluster.ID(), s.retired) })),
		{Name: "a byte too many", Expect: "malformed", Bytes: slices.Concat(good.Bytes, []byte{0})},
	}
}
