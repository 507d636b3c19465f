package rebuild

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file makes an exhibit (R42). It rebuilds the entries first, so it exhibits none that a rebuild would not return.

type (
	// An Exhibit is what an exhibit's file proves. Its fields are described in internal/protocol/exhibit.
	Exhibit = exhibit.Proven
	// An ExhibitEntry is one that an exhibit discloses, whether or not it was chosen.
	ExhibitEntry = exhibit.Entry
)

// ErrTooFewServers means that another try may succeed, once more servers answer or have caught up.
var ErrTooFewServers = errors.New("too few servers answered")

// ErrUncommitted means that an exhibit passes, but does not prove the text of all its lines: see ExhibitEntry.IsUncommitted.
var ErrUncommitted = errors.New("a batch of the exhibit does not commit to its key, so it may have a second reading: ask for the evidence of a rebuild")

var errExhibitTooLarge = fmt.Errorf("an exhibit holds at most %d MiB and opens at most %d entries: divide the lines among several",
	exhibit.MaxSize>>20, exhibit.MaxEntries)

// A Place names one entry.
type Place struct {
	Host string
	Life uint32
	Seq  uint64
}

// PlaceOf returns an entry's place.
func PlaceOf(e *Entry) Place { return Place{Host: e.Host, Life: e.Life, Seq: e.Seq} }

// String returns HOST/LIFE:SEQ.
func (p Place) String() string { return fmt.Sprintf("%s/%d:%d", p.Host, p.Life, p.Seq) }

func (p Place) stream() chain.Stream { return chain.Stream{Host: p.Host, Life: p.Life} }

func (p Place) compare(other Place) int {
	return cmp.Or(p.stream().Compare(other.stream()), cmp.Compare(p.Seq, other.Seq))
}

// An ExhibitRequest says what to exhibit.
type ExhibitRequest struct {
	Places        []Place // in any order
	Case, Program string  // each is one line of text, and may be empty
}

// Exhibit returns a file that proves some entries, and all that the file discloses. It fails unless it
// can prove each of them. It runs up to Among rebuilds at once.
func (v *Investigator) Exhibit(ctx context.Context, req ExhibitRequest) (file []byte, shows *Exhibit, err error) {
	if err := req.check(); err != nil {
		return nil, nil, err
	}
	epochs, err := v.pickBatches(ctx, neighbouringPlaces(req.Places))
	if err != nil {
		return nil, nil, err
	}
	cluster := v.client.Cluster()
	if err := v.gatherWords(ctx, cluster, epochs); err != nil {
		return nil, nil, err
	}
	x := exhibit.Exhibit{ClusterFile: cluster.Marshal(), Grant: v.grant, Case: req.Case, Program: req.Program, Made: v.now().UnixMicro(), Epochs: epochs}
	if x.Orders, err = v.gatherOrders(ctx, cluster, epochs); err != nil {
		return nil, nil, err
	}
	file = x.Sign(v.key)
	if len(file) > exhibit.MaxSize {
		return nil, nil, errExhibitTooLarge
	}
	// What the file discloses is found by reading it, as its recipient will.
	shows, err = exhibit.Verify(cluster, file)
	if err != nil {
		return nil, nil, err
	}
	return file, shows, nil
}

// VerifyExhibit checks an exhibit with no server and no secret. Any version of the cluster file
// will do, but only the newest shows which keys have been retired or revoked since.
// The lines are proven only if the error is nil. With ErrUncommitted, it returns them all the same.
func VerifyExhibit(clusterFile string, file []byte) (*Exhibit, error) {
	cluster, err := identity.LoadCluster(clusterFile)
	if err != nil {
		return nil, err
	}
	shows, err := exhibit.Verify(cluster, file)
	if err != nil {
		return nil, refusal(err)
	}
	if shows.Uncommitted() > 0 {
		return shows, ErrUncommitted
	}
	return shows, nil
}

func (req *ExhibitRequest) check() error {
	if len(req.Places) == 0 {
		return errors.New("there is no line to exhibit")
	}
	for _, place := range req.Places {
		if place.Life == 0 || place.Seq == 0 {
			return fmt.Errorf("%s: lives and sequence numbers start at 1", place)
		}
	}
	if err := cmp.Or(exhibit.CheckText(req.Case), exhibit.CheckText(req.Program)); err != nil {
		return fmt.Errorf("the name of the case or of the program: %w", err)
	}
	return nil
}

// neighbouringPlaces sorts places, and groups those that one rebuild should read.
func neighbouringPlaces(places []Place) (groups [][]Place) {
	var last Place
	for _, place := range slices.Compact(slices.SortedFunc(slices.Values(places), Place.compare)) {
		if place.stream() != last.stream() || place.Seq-last.Seq > readThrough {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], place)
		last = place
	}
	return groups
}

// pickBatches returns the batches of all the places in order, without their words.
func (v *Investigator) pickBatches(ctx context.Context, groups [][]Place) ([]*exhibit.Epoch, error) {
	rebuilds, ctx := errgroup.WithContext(ctx)
	rebuilds.SetLimit(max(v.Among, 1))
	pickers := make([]*picker, len(groups))
	var size atomic.Int64
	for i, places := range groups {
		if ctx.Err() != nil {
			return nil, cmp.Or(rebuilds.Wait(), context.Cause(ctx))
		}
		pickers[i] = &picker{wanted: places, size: &size}
		rebuilds.Go(func() error { return pickers[i].run(ctx, v) })
	}
	if err := rebuilds.Wait(); err != nil {
		return nil, err
	}

	var all []*exhibit.Epoch
	for _, p := range pickers {
		all = joinEpochs(all, p.epochs)
	}
	dropPartialSequels(all)
	return all, nil
}

// joinEpochs appends later epochs to earlier ones. One epoch, and one batch of it, may be in both.
func joinEpochs(earlier, later []*exhibit.Epoch) []*exhibit.Epoch {
	if len(earlier) == 0 {
		return later
	}
	epoch, batches := earlier[len(earlier)-1], later[0].Batches
	last := epoch.Batches[len(epoch.Batches)-1]
	if last.Checkpoint != batches[0].Checkpoint {
		return append(earlier, later...)
	}
	if last.Fingerprint == batches[0].Fingerprint {
		last.Chosen = append(last.Chosen, batches[0].Chosen...)
		batches = batches[1:]
	}
	epoch.Batches = append(epoch.Batches, batches...)
	return append(earlier, later[1:]...)
}

// A picker keeps the batches of some places of one life, as a rebuild goes through them.
type picker struct {
	wanted []Place       // those that have not come yet, in order
	size   *atomic.Int64 // of the ciphertext and the headers that all pickers have kept
	epochs []*exhibit.Epoch

	current *proof.SignedEpoch
	opener  *chain.Opener  // of the current epoch, once a batch of it is kept
	batch   *exhibit.Batch // the last that was kept
	undated *undatedEpoch  // the current epoch, once a batch of it is kept
}

func (p *picker) run(ctx context.Context, v *Investigator) error {
	first, last := p.wanted[0], p.wanted[len(p.wanted)-1]
	req := Request{Host: first.Host, Life: first.Life, From: first.Seq, To: last.Seq}
	report, err := v.perform(ctx, &run{req: req, each: p.takeEntry, seeEpoch: p.beginEpoch})
	p.current, p.opener, p.undated = nil, nil, nil
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", first.Host, err)
	case p.size.Load() > exhibit.MaxSize:
		return errExhibitTooLarge
	case len(p.wanted) == 0:
		return nil
	case report.OutsideGrant > 0:
		return fmt.Errorf("%s is not proven, since the servers withhold epochs that lie outside the grant's dates", p.wanted[0])
	case report.Verdict == Incomplete:
		return fmt.Errorf("%s is not proven: %w", p.wanted[0], ErrTooFewServers)
	case report.Verdict == Damaged:
		return fmt.Errorf("%s is not proven, and the stream is damaged there: rebuild the host to see the findings", p.wanted[0])
	}
	return fmt.Errorf("%s is not proven: the servers have no such entry", p.wanted[0])
}

func (p *picker) beginEpoch(e *proof.SignedEpoch) {
	if p.undated != nil {
		if sequel := p.undated.sequelUpTo(e); sequel != nil {
			p.undated.epoch.Sequel = sequel
			p.size.Add(int64(len(sequel.Headers) * chain.HeaderSize))
		}
	}
	p.undated = nil
	p.current = e
	p.opener = nil
	p.batch = nil
}

func (p *picker) takeEntry(e Entry) error {
	if len(p.wanted) == 0 || e.Seq != p.wanted[0].Seq {
		return nil
	}
	if p.batch == nil || e.Seq >= p.batch.NextSeq() {
		if err := p.keepBatchOf(&e); err != nil {
			return fmt.Errorf("entry %d of life %d: %w", e.Seq, e.Life, err)
		}
	}
	p.batch.Chosen = append(p.batch.Chosen, uint32(e.Seq-p.batch.FirstSeq))
	p.wanted = p.wanted[1:]
	return nil
}

func (p *picker) keepBatchOf(e *Entry) (err error) {
	branch := p.current.AgreedBranch()
	if branch == nil {
		return exhibit.ErrUnmarked
	}
	at := slices.IndexFunc(branch.Batches, func(b *proof.Batch) bool {
		return b.Sound && b.FirstSeq <= e.Seq && e.Seq < b.NextSeq() && bytes.Equal(b.Contents.Entries[e.Seq-b.FirstSeq].Data, e.Data)
	})
	if at < 0 {
		return errors.New("another entry of its batch was altered, which only a bundle of evidence can show")
	}
	if p.opener == nil {
		p.opener, err = chain.NewOpener(branch.Checkpoint, &branch.Secret)
		if err != nil {
			return err
		}
		epoch := &exhibit.Epoch{Checkpoint: branch.Checkpoint}
		if !e.Witnessed.IsZero() {
			epoch.Receipts = branch.Receipts.Saving()
		}
		p.epochs = append(p.epochs, epoch)
		p.undated = newUndatedEpoch(epoch, branch, branch.Batches[at])
	}

	proven := branch.Batches[at]
	size := p.size.Add(int64(proven.Size))
	if size > exhibit.MaxSize {
		return errExhibitTooLarge
	}
	p.batch = &exhibit.Batch{SignedHeader: proven.SignedHeader, Ciphertext: slices.Clone(proven.Ciphertext()), Key: p.opener.CipherKey(proven.Index)}
	epoch := p.epochs[len(p.epochs)-1]
	epoch.Batches = append(epoch.Batches, p.batch)
	return nil
}
