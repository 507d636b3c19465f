package operate

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const unreachable = "unreachable"

type clusterStatus struct {
	Cluster string       `json:"cluster"`
	Version uint32       `json:"version"`
	Digest  trust.Digest `json:"digest"`
	// Agreement is false while an older cluster has yet to be switched (R37).
	Agreement bool `json:"agreement"`
	// AskedAt is when the servers were asked, by this machine's clock. The margin of
	// saved entries speaks only of those that were saved before SavedBefore.
	AskedAt     time.Time `json:"asked_at"`
	SavedBefore time.Time `json:"saved_before"`

	Margin  margin         `json:"margin"`
	Servers []serverStatus `json:"servers"`
	Relays  []relayStatus  `json:"relays,omitempty"`

	known trust.Known
	// levelAgo is how old an entry must be for all servers that count towards its margin to be known to hold it.
	levelAgo time.Duration
	// level counts the servers that are confirmed, or lack only the reading that follows a boot.
	level int
	// wroteAgo is the longest that one of those has gone without trying its disk.
	wroteAgo time.Duration
}

type serverStatus struct {
	Index          int          `json:"index"`
	State          string       `json:"state"`
	BehindEntries  uint64       `json:"behind_entries"`
	SecondsToGo    *uint64      `json:"seconds_to_go"` // null if unknown
	Standing       standing     `json:"standing"`
	Address        string       `json:"address"`
	Site           string       `json:"site"`
	ClusterVersion uint32       `json:"cluster_version"`
	ClusterDigest  trust.Digest `json:"cluster_digest,omitzero"`
	OnOtherBranch  bool         `json:"on_other_branch"`
	Unrepaired     uint64       `json:"unrepaired_epochs"`
	Unsettled      uint64       `json:"unsettled_streams"`
	Lost           uint64       `json:"lost_runs"`
	FirstLost      string       `json:"first_lost,omitempty"`
	ErasedOnHold   uint64       `json:"lives_erased_on_hold"`
	AwaitsFiles    bool         `json:"awaits_files"`
	LacksKeys      bool         `json:"lacks_keys"`
	CannotFetch    bool         `json:"cannot_fetch"`
	RefusesReads   bool         `json:"refuses_reads"`
	OnProbation    bool         `json:"on_probation"`
	ComparedAgo    float64      `json:"seconds_since_compared"`
	Unheard        []int        `json:"unheard_peers,omitempty"`
	Unverified     uint64       `json:"unverified_bytes"`
	UncheckedFor   float64      `json:"seconds_unchecked"`
	AtAllowance    uint64       `json:"hosts_at_allowance"`
	HeldBack       uint64       `json:"hosts_held_back"`
	DiskFree       uint64       `json:"disk_free_bytes"`
	DiskSize       uint64       `json:"disk_size_bytes"`
	DiskFull       bool         `json:"disk_full"`
	DiskFault      string       `json:"disk_fault,omitempty"`
	Disks          []diskStatus `json:"disks,omitempty"`
	Writable       bool         `json:"writable"`
	HoldsBackMost  bool         `json:"holds_back_most_hosts"`
	HearsEchoes    []int        `json:"hears_echoes_from,omitempty"`
	Detoured       []int        `json:"detoured_peers,omitempty"`
	OpenVotes      uint64       `json:"open_votes"`
	RemoteFails    bool         `json:"remote_fails"`
	Release        string       `json:"release,omitempty"`
	Error          string       `json:"error,omitempty"`
}

func newStatusCommand() *cobra.Command {
	s := survey{asksVoting: true}
	var asJSON, wantsConfirmed bool
	var wait time.Duration
	var filesDir string
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show each server's state, and how many more can fail",
		Long: `Ask all ten servers how they are, and work out two margins:

  writes  how many more servers can fail, by crashing or by lying, with entries
          still being saved, whichever servers they are. It allows for links
          that are cut, for disks that take no writes, for branches of the
          cluster file, and for servers that hold back most of their hosts.
  saved   how many more can lose their data with every saved entry still there
          to be rebuilt, even if three others lie: the confirmed servers, less
          those three, less the four that a rebuild needs. Entries that were
          saved since the servers last compared themselves with each other may
          be on only seven.

Each server has a STANDING. It is confirmed if it has found that it holds all
that was saved, and has read all its disks since they were mounted. It is
lacking if it knows that it lacks entries, or the keys to them. Any other is
unconfirmed, as after a start, or if it does not answer. Saved entries are said
to be at risk only if four servers are lacking.

With --wait, it succeeds only once each of the ten has found that it holds all
that was saved before the command began, and has written to its disk since.
That takes up to half a minute more in a large fleet. It is enough before
restarting a server. Before wiping a disk, add --confirmed, which also waits
until all have read their disks. After a boot that can take days.

BEHIND counts at least one entry for each stream of which a server may lack
saved entries, so "ready" and 0 together mean that it lacks none. AS OF says
how old the comparison is on which that rests: it may lack what was saved since.

Each line is that server's own claim, and a liar looks like any other.

Relays are listed too, with whether they answer. They bear on neither margin,
since hosts can do without them.

The exit code is 3 if writes are stopped, if --wait runs out, if four servers
are on another branch of the cluster file, or if the table says to wipe no disk
and no wait has succeeded. The table or the JSON is printed all the same. With
--json, read that from margin.saved, which is then negative. So is
margin.saved_at_best if saved entries are at risk.`,
		Example: `  shardwitness status --cluster cluster.json --identity ~/operator
  shardwitness status --cluster cluster.json --identity ~/operator --json | jq .margin`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if wantsConfirmed && wait <= 0 {
				return command.ExitError{Code: command.ExitUsage, Err: errors.New("--confirmed says what to wait for: give --wait too")}
			}
			status, isLevel, err := awaitLevel(cmd, &s, wait, wantsConfirmed)
			if err != nil {
				return err
			}
			status.Relays, err = callRelays(cmd.Context(), status.known.Own, s.timeout)
			if err != nil {
				return err
			}
			warnOfOtherBranches(cmd, status.known)
			if filesDir != "" {
				if err := saveFiles(cmd, filesDir, status.known); err != nil {
					return err
				}
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(status)
			} else {
				err = status.writeTable(cmd.OutOrStdout())
			}
			switch {
			case err != nil:
				return err
			case status.Margin.Writes < 0:
				return command.ExitError{Code: exitPartial, Err: errors.New("writes are stopped: fewer than seven servers acknowledge")}
			case status.onOtherBranch() > disperse.Liars:
				return command.ExitError{Code: exitPartial, Err: fmt.Errorf("%d servers are on another branch of the cluster file", status.onOtherBranch())}
			case wait > 0 && !status.allReady():
				return command.ExitError{Code: exitPartial, Err: fmt.Errorf("not all ten servers were ready within %s", wait)}
			case wait > 0 && !isLevel:
				return command.ExitError{Code: exitPartial, Err: fmt.Errorf("not all ten servers had compared themselves with their peers anew, and tried their disks, within %s", wait)}
			case wantsConfirmed && status.Margin != fullMargin:
				return command.ExitError{Code: exitPartial, Err: fmt.Errorf("not all ten servers had read their disks within %s", wait)}
			case wait > 0 || asJSON:
				return nil
			case status.Margin.SavedAtBest < 0:
				return command.ExitError{Code: exitPartial, Err: errors.New("saved entries are at risk: four servers or more lack some")}
			case status.Margin.Saved < 0:
				return command.ExitError{Code: exitPartial, Err: errors.New("fewer than seven servers are confirmed to hold all saved entries")}
			}
			return nil
		},
	}
	s.addFlags(cmd, 2*time.Second)
	// JSON can be read by a program. It is off because a person reads the table more easily, so turn it on in scripts.
	// The gain was not measured. No journal entry is about this switch; the nearest is journal/operating.md.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON instead of a table")
	cmd.Flags().DurationVar(&wait, "wait", 0, "wait this long for all ten to be ready, and exit with 3 if they are not")
	// This keeps a damaged image from passing for a sound disk. It is off because it can take days after a boot, and a
	// restart destroys nothing. Turn it on before a disk is wiped. See journal/three-standings.md.
	cmd.Flags().BoolVar(&wantsConfirmed, "confirmed", false, "with --wait, also wait until all ten have read their disks since their last boot")
	cmd.Flags().StringVar(&filesDir, "save-files", "", "write the newest cluster file of each branch into this `DIR`, for 'shardwitness join'")
	return cmd
}

// awaitLevel asks until the wait is over, or until all ten servers are level: each holds all
// that was saved before the wait began, and has written to its disk since.
// A server that is ready by older lists of its peers may lack a batch that was saved since.
func awaitLevel(cmd *cobra.Command, s *survey, wait time.Duration, wantsConfirmed bool) (status clusterStatus, isLevel bool, err error) {
	began := time.Now()
	deadline := began.Add(wait)
	s.triesDisks = wait > 0
	for rest := 100 * time.Millisecond; ; rest = min(rest*5/4, 5*time.Second) {
		askedAt := time.Now()
		waited := askedAt.Sub(began)
		known, answers, err := s.run(cmd)
		if err != nil {
			return clusterStatus{}, false, err
		}
		status = summarize(known, answers, min(waited, wait))
		status.AskedAt = askedAt.UTC().Truncate(time.Second)
		status.SavedBefore = askedAt.Add(-status.levelAgo).UTC().Truncate(time.Second)
		isLevel = status.allReady() && status.levelAgo <= waited && status.wroteAgo <= waited
		isDone := isLevel && (!wantsConfirmed || status.Margin == fullMargin)
		if isDone || time.Now().After(deadline) {
			return status, isLevel, nil
		}
		select {
		case <-cmd.Context().Done(): // the next round reports it
		case <-time.After(min(rest, time.Until(deadline))):
		}
	}
}

func (c clusterStatus) allReady() bool {
	return c.Margin.Writes == fullMargin.Writes && c.level == disperse.Servers
}

// onOtherBranch counts the servers whose cluster file ours does not include.
func (c clusterStatus) onOtherBranch() (n int) {
	for _, s := range c.Servers {
		if s.OnOtherBranch {
			n++
		}
	}
	return n
}

// summarize is told for how long the command has waited.
func summarize(known trust.Known, answers []answer, waited time.Duration) clusterStatus {
	c := known.Own
	status := clusterStatus{Cluster: c.Name, Version: c.Version, Digest: c.Digest(), Agreement: known.Agreement(), known: known}
	standings := map[standing]int{}
	for i, a := range answers {
		claims := a.claims()
		s := serverStatus{
			Index: i, State: a.state().String(), BehindEntries: a.behindEntries(), SecondsToGo: a.secondsToGo(), Standing: a.standing(waited),
			Address: c.Servers[i].Address, Site: c.Servers[i].Site, ClusterVersion: a.ClusterVersion,
			Unrepaired: a.Unrepaired, Unsettled: a.Unsettled, DiskFree: a.DiskFree, DiskSize: a.DiskTotal, DiskFull: a.DiskFull,
			Unverified: a.UnverifiedBytes, ClusterDigest: a.ClusterDigest, OnOtherBranch: a.isOnOtherBranch(known),
			Disks:       diskStatuses(a.voting.Disks),
			AtAllowance: a.HostsAtAllowance, HeldBack: a.HostsHeldBack, OnProbation: a.IsOnProbation,
			ComparedAgo: max(a.ComparedAgo, 0).Round(time.Millisecond).Seconds(), Unheard: slices.Collect(a.Unheard.All()),
			HoldsBackMost: holdsBackMost(&a.voting), HearsEchoes: slices.Collect(a.voting.Hears.All()),
			OpenVotes: a.voting.OpenVotes, RemoteFails: a.voting.RemoteFails,
			Release: a.about.Release, Writable: a.checkWritable() == nil, Detoured: slices.Collect(claims.Detoured.All()),
			Lost: claims.Lost, FirstLost: command.Printable(claims.FirstLost), AwaitsFiles: claims.AwaitsFiles,
			UncheckedFor: math.Ceil(claims.UncheckedFor.Seconds()), ErasedOnHold: claims.ErasedOnHold,
			LacksKeys: claims.LacksKeys, CannotFetch: claims.CannotFetch, RefusesReads: claims.RefusesReads,
		}
		if a.err != nil {
			s.State, s.Error = unreachable, command.Printable(strings.TrimPrefix(a.err.Error(), fmt.Sprintf("server %d: ", i)))
		}
		if a.DiskFull {
			s.DiskFault = command.Printable(a.diskFault().Error())
		}
		standings[s.Standing]++
		if a.isLevel(waited) {
			status.level++
			status.levelAgo = max(status.levelAgo, claims.LevelAgo)
			status.wroteAgo = max(status.wroteAgo, claims.WroteAgo)
		}
		status.Servers = append(status.Servers, s)
	}
	status.Margin = margin{
		Writes:      marginOfWrites(known, answers),
		Saved:       marginOfSaved(standings[confirmed]),
		SavedAtBest: marginOfSaved(standings[confirmed] + standings[unconfirmed]),
	}
	return status
}

func (a answer) secondsToGo() *uint64 {
	switch {
	case a.err != nil || a.State == chain.Starting || a.State != chain.Ready && a.UnverifiedBytes > 0:
	case a.state() == chain.Ready && a.behindEntries() == 0:
		return new(uint64(0))
	case a.TimeToGo > 0:
		return new(uint64(math.Ceil(a.TimeToGo.Seconds())))
	}
	return nil
}

func (c clusterStatus) writeTable(w io.Writer) error {
	table := command.NewTable(w)
	fmt.Fprint(table, "SERVER\tSITE\tADDRESS\tSTATE\tBEHIND\tAS OF\tTO GO\tDISK FREE\tSTANDING\tNOTES\n")
	for _, s := range c.Servers {
		behind, asOf, toGo, free := "?", "?", "?", "?"
		if s.State != unreachable && s.State != chain.Starting.String() {
			behind = fmt.Sprint(s.BehindEntries)
			asOf = fmt.Sprintf("%.0fs ago", math.Ceil(s.ComparedAgo))
		}
		if s.SecondsToGo != nil {
			toGo = (time.Duration(min(*s.SecondsToGo, 1<<32)) * time.Second).String()
		}
		if s.DiskSize > 0 {
			free = fmt.Sprintf("%.0f%%", 100*float64(s.DiskFree)/float64(s.DiskSize)) + s.describeFreeOnDisks()
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", s.Index, s.Site, command.Printable(s.Address), s.State, behind, asOf, toGo, free, s.Standing, s.notes(c.known.Own))
	}
	writeRelays(table, c.Relays)
	fmt.Fprintf(table, "\n%s\n%s\n", c.Margin.describeWrites(), c.Margin.describeSaved())
	fmt.Fprintf(table, "Asked at %s. Entries that were saved since %s may be on only seven servers.\n",
		c.AskedAt.Format(time.RFC3339), c.SavedBefore.Format(time.RFC3339))
	fmt.Fprint(table, c.describeUnchecked())
	fmt.Fprint(table, c.describeReleases())
	if !c.Agreement {
		fmt.Fprintf(table, "\n%s\n", switchIsDue)
	}
	return table.Flush()
}

func (s serverStatus) notes(ours *trust.Cluster) string {
	if s.Error != "" {
		return s.Error
	}
	notes := append(s.notesOnWrites(), s.notesOnDisks()...)
	if s.DiskFull {
		notes = append(notes, s.DiskFault)
	}
	if s.Lost > 0 {
		notes = append(notes, s.describeLost())
	}
	if s.ErasedOnHold > 0 {
		notes = append(notes, fmt.Sprintf("lives of which it has erased entries that other servers keep, as for a legal hold: %d", s.ErasedOnHold))
	}
	if s.AwaitsFiles {
		notes = append(notes, "misses files that it had, and has yet to find or to repair them: check --disk and --remote")
	}
	if s.LacksKeys {
		notes = append(notes, "cannot help to open some entries, since it has lost their key: restore its old keys beside the new, with 'keygen server --add-keys' and never by copying")
	}
	if s.CannotFetch {
		notes = append(notes, "lacks SAVED entries, and has so far failed to fetch them")
	}
	if s.RefusesReads {
		notes = append(notes, errRefusesReads.Error())
	}
	if s.HeldBack > 0 {
		notes = append(notes, fmt.Sprintf("hosts that it neither takes nor repairs for want of disk, which its log names: %d", s.HeldBack))
	}
	if s.OnProbation {
		notes = append(notes, "on probation: it has to compare with its peers again, some seconds after a start, a pause or a loss")
	}
	if s.Unsettled > 0 {
		notes = append(notes, fmt.Sprintf("streams of which it may lack saved entries: %d", s.Unsettled))
	}
	if len(s.Unheard) > 0 {
		notes = append(notes, fmt.Sprintf("servers that it does not hear: %s", strings.Trim(fmt.Sprint(s.Unheard), "[]")))
	}
	if s.Unverified > 0 && s.State == chain.Ready.String() {
		notes = append(notes, fmt.Sprintf("bytes that it has yet to read since its boot: %d", s.Unverified))
	} else if s.Unverified > 0 {
		notes = append(notes, fmt.Sprintf("bytes that it has yet to verify, on its disk or in its remote store: %d", s.Unverified))
	}
	if s.Unrepaired > 0 {
		notes = append(notes, fmt.Sprintf("epochs that it has tried and failed to get: %d", s.Unrepaired))
	}
	if s.AtAllowance > 0 {
		notes = append(notes, fmt.Sprintf("hosts that their allowance slows, which its log names: %d", s.AtAllowance))
	}
	switch {
	case s.OnOtherBranch:
		notes = append(notes, fmt.Sprintf("has cluster file version %d (%s) of another branch", s.ClusterVersion, s.ClusterDigest.Short()))
	case s.ClusterVersion != ours.Version:
		notes = append(notes, fmt.Sprintf("has cluster file version %d, not %d", s.ClusterVersion, ours.Version))
	case s.ClusterDigest != ours.Digest():
		notes = append(notes, "names a cluster file that it has not shown")
	}
	return strings.Join(notes, "; ")
}

// describeUnchecked says how old the checks are on which the margin of saved entries rests, if that is a day or more.
func (c clusterStatus) describeUnchecked() string {
	oldest := slices.MaxFunc(c.Servers, func(a, b serverStatus) int { return cmp.Compare(a.UncheckedFor, b.UncheckedFor) })
	days := oldest.UncheckedFor / (24 * time.Hour).Seconds()
	if days < 1 {
		return ""
	}
	return fmt.Sprintf("Damage shows only when bytes are read. Server %d has gone longest without reading some: about %.1f days.\n", oldest.Index, days)
}

func (s serverStatus) describeLost() string {
	note := fmt.Sprintf("runs of SAVED entries that it lacks and too few peers have: %d", s.Lost)
	if s.FirstLost == "" {
		return note
	}
	return fmt.Sprintf("%s, such as %s", note, s.FirstLost)
}
