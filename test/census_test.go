package test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// tell puts a server of this process, with a story of the test's own, in a real one's place.
func (r fleetRig) tell(n int, story *hostile.Story) {
	must(r, r.c.Stop(n))
	file, err := identity.LoadCluster(r.c.File())
	must(r, err)
	id, err := identity.Load(r.c.Identity(n))
	must(r, err)
	s, err := server.Open(server.Config{Cluster: file, Identity: id, Data: r.c.Data(n)})
	must(r, err)
	l, err := net.Listen("tcp", r.c.Address(n))
	must(r, err)
	ctx, stop := context.WithCancel(context.Background())
	served := make(chan error)
	go func() {
		served <- hostile.NewFront(s, id, new(hostile.Ring), func(*wire.Caller, string) *hostile.Story { return story }).Serve(ctx, l)
	}()
	r.Cleanup(func() {
		stop()
		must(r, <-served)
		must(r, s.Close())
	})
}

// listing is the story of a server that holds exactly the given checkpoints.
func (r fleetRig) listing(checkpoints ...*chain.Checkpoint) *hostile.Story {
	return &hostile.Story{Instead: func(_ int, question wire.Message) (answers []wire.Message) {
		_, heads := question.(*wire.AskHeads)
		for _, c := range checkpoints {
			if fetch, ok := question.(*wire.Fetch); ok && fetch.Stream == c.Stream() {
				answers = append(answers, &wire.HeldCheckpoint{Checkpoint: c.Append(nil)})
			} else if heads {
				answers = append(answers, &wire.Listed{Stream: c.Stream(), Outline: chain.Outline{Epoch: c.Epoch, Spans: []chain.Span{c.Span()}}})
			}
		}
		if heads {
			answers = append(answers, &wire.Mark{State: chain.Ready, ClusterDigest: r.c.Trust.Digest()})
		}
		return answers
	}}
}

func TestServersNeitherHideNorInventAHost(t *testing.T) {
	t.Parallel()
	rig := fleetRig{T: t, c: labtest.Up(t, "web-1")}
	rig.emit("web-1", 1, 10)
	const truth = "web-1/1 10 stopped false; "

	// Three that lie and three that never got it answer first, and all deny it.
	t.Run("hide", func(t *testing.T) {
		r := fleetRig{T: t, c: rig.c}
		for n := range 10 {
			if n < 6 {
				r.tell(n, r.listing())
			} else {
				r.tell(n, &hostile.Story{Delay: 300 * time.Millisecond})
			}
		}
		r.is(r.hosts(0), truth)
	})
	// These are signed from top to bottom, but under another authority.
	t.Run("invent", func(t *testing.T) {
		r, other := fleetRig{T: t, c: rig.c}, fixture.New()
		for n := range 10 {
			if n < 3 {
				r.tell(n, r.listing(other.Enroll("ghost", 1).Begin(), other.Enroll("web-1", 2).Begin()))
			} else {
				r.tell(n, &hostile.Story{Delay: 300 * time.Millisecond})
			}
		}
		r.is(r.hosts(0), truth)
		r.is(r.audit(0), "unbroken 10")
	})
}
