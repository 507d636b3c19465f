package exhibit

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

// Why an exhibit is refused, besides the errors of the packages codec, trust and chain.
var (
	ErrUnsigned = errors.New("it is not signed by its investigator: the file was changed after it was written")
	ErrGrant    = errors.New("whoever signed it had no grant for these entries")
	ErrUnmarked = errors.New("it was sealed before the cluster switched to agreement, so only a bundle of evidence can prove it")
	ErrReceipts = errors.New("its receipts are not those of seven servers")
	ErrHeader   = errors.New("the host has not signed this batch")
	ErrWords    = errors.New("it lacks the word of seven servers that they store this batch")
	ErrStop     = errors.New("it has an order to end a life that the authority has not signed")
	ErrRoot     = errors.New("the ciphertext is not the one that the host signed")
)

// Proven is what an exhibit shows once all of it has passed.
type Proven struct {
	Cluster       *trust.Cluster // the exhibit's version
	Grant         *trust.Grant
	Case, Program string
	Made          time.Time
	SHA256        [sha256.Size]byte

	Batches int
	Entries []Entry // all that it opens, by host, life and number

	// These go by the verifier's own cluster file.
	SignerRevoked bool
	RetiredKeys   disperse.Set // the servers whose words are under a key that has been retired since
	RevokedLives  []trust.LifeName
	Registered    []RegisteredLife

	// RetiredLives have an order that does not say why they were ended, and are not known to be revoked.
	RetiredLives []trust.LifeName
}

// A RegisteredLife is its host's only by a registrar's word (R49).
type RegisteredLife struct {
	Life      string `json:"life"` // as HOST/NUMBER
	Registrar string `json:"registrar"`
	IsRevoked bool   `json:"registrar_revoked"`
}

// An Entry was sealed with its host's keys, and stored by seven servers.
type Entry struct {
	verdict.Entry
	IsChosen bool
	HeldBy   disperse.Set
	Held     time.Time // the fourth earliest time of their words
	// ExistedBy is when four servers had signed for it or for the checkpoint after it, under their present keys. It is zero if fewer have.
	ExistedBy time.Time
	// DateIsInDoubt means that the receipts under the servers' present keys do not bear Witnessed out.
	DateIsInDoubt bool
	// IsUncommitted means that its batch does not commit to its key. If a thief sealed it, a rebuild may give another text.
	IsUncommitted bool
}

// Uncommitted counts the chosen entries whose text is not proven. Only an exhibit without any proves its lines.
func (p *Proven) Uncommitted() (count int) {
	for i := range p.Entries {
		if p.Entries[i].IsChosen && p.Entries[i].IsUncommitted {
			count++
		}
	}
	return count
}

// Extra counts the entries that are disclosed only because they share a batch with a chosen one.
func (p *Proven) Extra() (extra int) {
	for i := range p.Entries {
		if !p.Entries[i].IsChosen {
			extra++
		}
	}
	return extra
}

// Verify checks all of an exhibit. Any version of the cluster file will do as the trusted one.
func Verify(trusted *trust.Cluster, file []byte) (*Proven, error) {
	signed, isExhibit := bytes.CutPrefix(file, []byte(FirstLine))
	bodySize := len(signed) - len(trust.Signature{})
	if !isExhibit || bodySize < 0 || len(file) > MaxSize {
		return nil, codec.ErrMalformed
	}
	body, signature := signed[:bodySize], trust.Signature(signed[bodySize:])
	x, err := parse(body)
	if err != nil {
		return nil, fmt.Errorf("it was cut short or changed: %w", err)
	}
	cluster, err := trusted.ParseVersion(x.ClusterFile)
	if err != nil {
		return nil, err
	}
	if x.Grant.Verify(cluster) != nil || x.Grant.NoEntries {
		return nil, ErrGrant
	}
	if !x.Grant.Link.Signed(signedFor(body), signature) {
		return nil, ErrUnsigned
	}
	isStopped, isRetired := map[trust.LifeName]bool{}, map[trust.LifeName]bool{}
	for _, order := range x.Orders {
		if !order.IsOrder() || order.Verify(cluster) != nil {
			return nil, ErrStop
		}
		if order.IsStop() {
			isStopped[order.LifeName()] = true
		} else {
			isRetired[order.LifeName()] = true
		}
	}

	p := &Proven{
		Cluster:       cluster,
		Grant:         x.Grant,
		Case:          x.Case,
		Program:       x.Program,
		Made:          verdict.TimeOf(x.Made),
		SHA256:        sha256.Sum256(file),
		SignerRevoked: x.Grant.IsRevoked(trusted),
	}
	newest := trusted
	if cluster.Includes(trusted.Digest()) {
		newest = cluster
	}
	var known *chain.Checkpoint
	for _, epoch := range x.Epochs {
		c := epoch.Checkpoint
		if err := p.addEpoch(epoch, known, newest); err != nil {
			return nil, fmt.Errorf("%s, life %d, epoch %d: %w", c.Enrollment.Host, c.Enrollment.Life, c.Epoch, err)
		}
		if known == nil || known.Enrollment != c.Enrollment {
			p.noteRegistrar(&c.Enrollment, newest)
		}
		known = c
		switch life := c.Enrollment.LifeName(); {
		case c.Enrollment.IsRevoked(newest) || isStopped[life]:
			p.RevokedLives = append(p.RevokedLives, life)
		case isRetired[life]:
			p.RetiredLives = append(p.RetiredLives, life)
		}
	}
	p.RevokedLives = slices.Compact(p.RevokedLives)
	p.RetiredLives = slices.Compact(p.RetiredLives)
	retired := retiredSince(cluster, newest)
	for i := range p.Entries {
		p.RetiredKeys |= p.Entries[i].HeldBy & retired
	}
	return p, nil
}

func (p *Proven) noteRegistrar(e *trust.Enrollment, newest *trust.Cluster) {
	if registrar, _ := e.Issuer(p.Cluster); registrar != nil {
		p.Registered = append(p.Registered, RegisteredLife{Life: e.LifeName().String(), Registrar: registrar.Name, IsRevoked: registrar.IsRevoked(newest)})
	}
}

// retiredSince returns the servers whose newest key in an exhibit's cluster file is no longer theirs in the newest one.
func retiredSince(then, newest *trust.Cluster) (retired disperse.Set) {
	for server := range disperse.Servers {
		if then.Servers[server].Current().Sign != newest.Servers[server].Current().Sign {
			retired = retired.With(server)
		}
	}
	return retired
}

// addEpoch checks a checkpoint and its batches. Known is a checkpoint that has passed, or nil.
func (p *Proven) addEpoch(epoch *Epoch, known *chain.Checkpoint, newest *trust.Cluster) error {
	c := epoch.Checkpoint
	if !p.Grant.Covers(c.Enrollment.Host) {
		return ErrGrant
	}
	if err := c.Verify(p.Cluster, known); err != nil {
		return err
	}
	if !c.Marked {
		return ErrUnmarked
	}
	template := Entry{Entry: verdict.Entry{Host: c.Enrollment.Host, Life: c.Enrollment.Life}}
	if len(epoch.Receipts) > 0 {
		witnessed, isSaved := chain.Saved(p.Cluster, c.ReceiptVersion(), c.Hash(), epoch.Receipts)
		if !isSaved {
			return ErrReceipts
		}
		template.Witnessed = verdict.TimeOf(witnessed)
		template.DateIsInDoubt = !epoch.presentKeysBearOut(template.Witnessed, newest)
	}
	var bySequel time.Time
	if epoch.Sequel != nil {
		if err := epoch.Sequel.check(epoch, p.Cluster); err != nil {
			return err
		}
		bySequel = epoch.Sequel.existedBy(newest)
	}
	rekeyed := retiredSince(p.Cluster, newest)
	for _, batch := range epoch.Batches {
		template.ExistedBy = earlierOf(bySequel, batch.existedBy(rekeyed))
		if err := p.addBatch(c, batch, template); err != nil {
			return fmt.Errorf("batch %d: %w", batch.Index, err)
		}
	}
	return nil
}

// ClockError is by how much two honest clocks may differ (R25).
const ClockError = 2 * time.Minute

// presentKeysBearOut reports whether four servers have dated the checkpoint near a time, under keys that are still theirs.
//
// A thief chooses which cluster file his checkpoint names, and so could backdate it with keys that were retired
// for being stolen. A rebuild rules that out by the life's earlier checkpoints, and an exhibit has none.
func (epoch *Epoch) presentKeysBearOut(witnessed time.Time, newest *trust.Cluster) bool {
	hash := epoch.Checkpoint.Hash()
	var servers disperse.Set
	for _, receipt := range epoch.Receipts {
		isNear := verdict.TimeOf(receipt.Time).Sub(witnessed).Abs() <= ClockError
		if isNear && receipt.Covers(newest, newest.Version, hash) {
			servers = servers.With(int(receipt.Server))
		}
		if quorum.Believed(servers) {
			return true
		}
	}
	return false
}

func (p *Proven) addBatch(c *chain.Checkpoint, batch *Batch, entry Entry) (err error) {
	if !batch.SignedUnder(c, c.Hash()) {
		return ErrHeader
	}
	entry.HeldBy, entry.Held, err = batch.checkWords(p.Cluster)
	if err != nil {
		return err
	}
	// Encode would write the other shares behind the ciphertext, over the rest of the file.
	if disperse.Encode(slices.Clip(batch.Ciphertext)).Root() != batch.Root {
		return ErrRoot
	}
	opened, notes, err := chain.OpenSingle(c, &batch.Header, batch.Ciphertext, &batch.Key)
	if err != nil {
		return err
	}

	entry.IsUncommitted = !seal.CommitsToKey(batch.Ciphertext)

	p.Batches++
	first := len(p.Entries)
	for origin, n := range notes.Later.Origins.Runs(len(opened)) {
		entry.Source, entry.Sender = origin.Name, origin.Sender
		for _, e := range opened[:n] {
			entry.Seq, entry.Time, entry.Data = e.Seq, verdict.TimeOf(e.Time), e.Data
			p.Entries = append(p.Entries, entry)
		}
		opened = opened[n:]
	}
	for _, place := range batch.Chosen {
		p.Entries[first+int(place)].IsChosen = true
	}
	return nil
}

// checkWords returns the seven servers that store the batch, and when they said so.
func (batch *Batch) checkWords(cluster *trust.Cluster) (holders disperse.Set, held time.Time, err error) {
	var times []int64
	for i := range batch.Words {
		word := &batch.Words[i]
		if holders.Has(int(word.Server)) || !Vouches(word, &batch.SignedHeader, cluster) {
			return 0, held, ErrWords
		}
		holders = holders.With(int(word.Server))
		times = append(times, word.Time)
	}
	fourth, _ := chain.WitnessedTime(times)
	return holders, verdict.TimeOf(fourth), nil
}
