package rebuild

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	defaultPatience = 10 * time.Second
	progressEvery   = 100 * time.Millisecond
	maxReceipts     = chain.MaxLives
)

// ErrDenied means that four servers or more refused the investigator's grant.
var ErrDenied = gather.ErrDenied

// An Investigator rebuilds the hosts that its grant covers. It is safe for
// concurrent use, and its rebuilds share their connections.
type Investigator struct {
	// Patience is how long a server may stay silent while its answer is needed.
	// Nobody waits for one whose answer is not. Zero means ten seconds.
	Patience time.Duration
	// Now dates the report and says what is old enough to have expired. Nil means time.Now.
	Now func() time.Time
	// Among is how many rebuilds or audits the caller runs at once. They then
	// divide the memory and the connections that each would have alone.
	Among int

	key        ed25519.PrivateKey
	grant      *trust.Grant
	client     *wire.Client
	stragglers gather.Stragglers
	memory     *gather.Memory
}

// Connect loads a cluster file and an investigator's identity. It calls the
// servers only when they are first needed.
func Connect(clusterFile, identityDir string) (*Investigator, error) {
	return ConnectOn(machine.Real{}, clusterFile, identityDir)
}

// ConnectOn is Connect for this module's simulator, which brings its own disk and network.
func ConnectOn(on machine.Machine, clusterFile, identityDir string) (*Investigator, error) {
	cluster, err := identity.LoadClusterFrom(on.Disk(), clusterFile)
	if err != nil {
		return nil, err
	}
	id, err := identity.LoadFrom(on.Disk(), identityDir)
	if err == nil {
		err = id.Expect(identity.Investigator)
	}
	if err == nil {
		err = id.Grant.Verify(cluster)
	}
	if err != nil {
		return nil, err
	}
	return newInvestigator(on, cluster, id.Link(), id.Grant), nil
}

func newInvestigator(on machine.Machine, cluster *trust.Cluster, key ed25519.PrivateKey, grant *trust.Grant) *Investigator {
	return &Investigator{key: key, grant: grant, memory: gather.NewMemory(), client: wire.NewClientOn(on, cluster, wire.AsInvestigator(key, grant))}
}

// Authority returns the key that all proofs rest on, in hexadecimal.
func (v *Investigator) Authority() string { return v.client.Cluster().Authority.String() }

// Close hangs up.
func (v *Investigator) Close() error {
	v.client.Close()
	return nil
}

// Rebuild calls each for every valid entry that req asks for: life by life, in
// the order of their numbers, from the calling goroutine. Whatever the servers
// do ends in a verdict. An error is for what the caller has to put right.
func (v *Investigator) Rebuild(ctx context.Context, req Request, each func(Entry) error) (*Report, error) {
	return v.examine(ctx, &run{req: req, each: each})
}

func (v *Investigator) examine(ctx context.Context, r *run) (*Report, error) {
	req := r.req
	window, err := req.window()
	if err != nil {
		return nil, err
	}
	if err := v.mayRead(req.Host); err != nil {
		return nil, err
	}
	r.key, r.brief = v.key, brief{grant: v.grant, onlyLife: req.Life, now: time.Now().UnixMicro()}
	if v.Now != nil {
		r.brief.now = v.Now().UnixMicro()
	}
	if r.brief.receipts, err = parseReceipts(req.Receipts, req.Host); err != nil {
		return nil, err
	}
	job := gather.Job{Client: v.client, Stragglers: &v.stragglers, Memory: v.memory, Host: req.Host, Life: req.Life, Window: window, Evidence: req.Evidence != nil, Witnessed: !req.SkipWitnessed,
		Sealed: r.sealed, Among: max(v.Among, 1), Patience: v.patience(),
		Expect: func(epochs uint64) { r.progress.Epochs = r.progress.EpochsDone + epochs }}
	heard, err := gather.Run(ctx, job, r)
	if err != nil {
		return nil, err
	}
	if err := checkPurgesUnchanged(r.brief.cluster, v.client.Cluster(), req.Host); err != nil {
		return nil, err
	}
	return r.finish(heard)
}

func (v *Investigator) patience() time.Duration {
	if v.Patience <= 0 {
		return defaultPatience
	}
	return v.Patience
}

func (v *Investigator) mayRead(host string) error {
	if err := trust.CheckName(host); err != nil {
		return err
	}
	if !v.grant.Covers(host) {
		return fmt.Errorf("the grant of %s does not cover %s: ask the authority for one that does", v.grant.Holder, host)
	}
	return v.grant.InForce(v.client.Cluster(), time.Now())
}

func (req *Request) window() (chain.Window, error) {
	w := chain.Whole
	if req.From > 1 {
		w.From = req.From
	}
	if req.To != 0 {
		w.To = req.To
	}
	if !req.Since.IsZero() {
		w.Since = req.Since.Add(time.Microsecond - 1).UnixMicro()
	}
	if !req.Until.IsZero() {
		w.Until = req.Until.UnixMicro()
	}
	if w.From > w.To || w.Since > w.Until {
		return w, errors.New("the range ends before it begins")
	}
	return w, nil
}

// parseReceipts picks one host's blocks out of a receipts file.
func parseReceipts(file []byte, host string) ([]*chain.LastSaved, error) {
	byHost, err := chain.ParseReceiptsFile(file)
	if err != nil {
		return nil, err
	}
	receipts := byHost[host]
	if file != nil && (len(receipts) == 0 || len(receipts) > maxReceipts) {
		return nil, fmt.Errorf("found %d sets of receipts for %s: give the receipts.pem from its identity folder", len(receipts), host)
	}
	return receipts, nil
}

// A run is one rebuild. It passes what is gathered to the evidence and to the fold.
type run struct {
	req    Request
	each   func(Entry) error
	key    ed25519.PrivateKey
	brief  brief
	sealed bool // it is an audit

	fold      *fold
	evidence  *evidenceWriter // nil does nothing
	disclosed disclosures     // by the evidence
	progress  Progress
	shown     time.Time
}

func (r *run) Begin(cluster *trust.Cluster, question chain.Question) (err error) {
	r.brief.cluster, r.brief.question = cluster, question
	if r.fold, err = newFold(r.brief, r.each, r.req.Apart); err != nil {
		return err
	}
	r.fold.unwitnessed, r.fold.sealed = r.req.SkipWitnessed, r.sealed
	if r.req.Evidence != nil {
		r.evidence = newEvidenceWriter(r.req.Evidence, r.key)
	}
	return r.evidence.write(recordBrief, r.brief.append)
}

func (r *run) Statement(s *chain.Statement) error {
	r.fold.Statement(s)
	return r.evidence.write(recordStatement, s.Append)
}

func (r *run) Dossier(d *judge.Dossier) error {
	if r.evidence != nil {
		r.disclosed.add(d)
	}
	if err := errors.Join(r.evidence.write(recordDossier, d.Append), r.fold.Dossier(d)); err != nil {
		return err
	}
	if r.progress.EpochsDone++; r.req.Progress != nil && time.Since(r.shown) >= progressEvery {
		r.show()
	}
	return nil
}

func (r *run) Blank(b *judge.Blank) error {
	return errors.Join(r.evidence.write(recordBlank, b.Append), r.fold.Blank(b))
}

func (r *run) Passed(life uint32) bool { return r.fold.Passed(life) }

func (r *run) show() {
	p := &r.progress
	p.Entries, p.Bytes, p.Epochs, r.shown = r.fold.report.Entries, r.fold.report.Bytes, max(p.Epochs, p.EpochsDone), time.Now()
	r.req.Progress(*p)
}

func (r *run) finish(heard int) (*Report, error) {
	if err := r.evidence.write(recordEnd, func(b []byte) []byte { return append(b, byte(heard)) }); err != nil {
		return nil, err
	}
	if r.req.Progress != nil {
		r.progress.Epochs = r.progress.EpochsDone
		r.show()
	}
	report, err := r.fold.finish(heard)
	if err == nil && r.evidence != nil {
		report.EvidenceSHA256 = r.evidence.sum()
		report.Discloses = r.disclosed
	}
	return report, err
}
