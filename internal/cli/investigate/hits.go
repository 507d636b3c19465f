package investigate

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/rebuild"
)

// hitsOutput is what search and merge-searches share.
type hitsOutput struct {
	format, report, countBy, order string
	parses                         bool
}

const byEvent = "event"

func (o *hitsOutput) flags(cmd *cobra.Command) {
	command.ChoiceFlag(cmd, &o.format, "format", "how to write the hits", "text", export.JSONL)
	command.ChoiceFlag(cmd, &o.countBy, "count-by", "write how many hits each has, in place of the hits", search.ByHost, search.BySource, search.ByHour)
	o.countBy = ""
	cmd.Flags().Lookup("count-by").DefValue = ""
	cmd.Flags().BoolVar(&o.parses, "parse", false, "add the time, the message and the fields that syslog, journal, OTLP and auditd entries claim")
	command.ChoiceFlag(cmd, &o.order, "order", "sort the hits by when they were sealed, or by the time that they claim, as --parse gives it", "sealed", byEvent)
	cmd.MarkFlagsMutuallyExclusive("count-by", "parse")
	cmd.MarkFlagsMutuallyExclusive("count-by", "order")
	cmd.Flags().StringVar(&o.report, "report", "", "write the verdict and the blind spots to `FILE`: a page with the hits if it ends in .html, or else JSON")
}

// produce has find fill dir, or a temporary folder if that is empty. It writes the outcome, and exits with its verdict.
// The report may not take the place of a file that is read.
func (o *hitsOutput) produce(cmd *cobra.Command, dir string, read []string, find func(dir string) (*search.Outcome, error)) error {
	if err := checkResultNames([]string{o.report}, read...); err != nil {
		return err
	}
	if dir != "" { // the report may be meant to lie in it
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		if err := o.checkSparesSearches(dir); err != nil {
			return err
		}
	}
	reportFile, err := createResult(o.report)
	if err != nil {
		return err
	}
	defer reportFile.discard()
	if dir == "" {
		// A reader such as head must not end the program while hits lie there.
		signal.Ignore(syscall.SIGPIPE)
		if dir, err = os.MkdirTemp("", "shardwitness-search"); err != nil {
			return err
		}
		defer os.RemoveAll(dir)
	}
	outcome, err := find(dir)
	if err != nil {
		return err
	}

	var page *search.Page
	if isPage(o.report) {
		page = outcome.NewPage()
		page.Parses = o.showsClaims()
	}
	if err := o.writeHits(cmd, outcome, dir, page); err != nil {
		return err
	}
	if page != nil {
		err = page.Write(reportFile)
	} else if reportFile != nil {
		err = writeIndented(reportFile, outcome.Report)
	}
	if err != nil {
		return err
	}
	if err := reportFile.keep(); err != nil {
		return err
	}
	sayCoverage(cmd, &outcome.Report)
	return exitOn(outcome.Report.Verdict)
}

// checkSparesSearches refuses a report that would take the place of a file of the search in one of some folders.
func (o *hitsOutput) checkSparesSearches(dirs ...string) error {
	target := destination(o.report)
	for _, dir := range dirs {
		if target != "" && search.IsPartOf(dir, target) {
			return command.UsageError("%s belongs to the search in %s: choose another name for the report", o.report, dir)
		}
	}
	return nil
}

// writeHits also adds them to the page, unless that is nil. It is no error if their reader has had enough.
func (o *hitsOutput) writeHits(cmd *cobra.Command, outcome *search.Outcome, scratch string, page *search.Page) error {
	appendLine := lineFormat(o.format, o.showsClaims())
	eachHit := outcome.Each
	if o.order == byEvent {
		eachHit = outcome.EachByEvent
	}
	widenPipe(cmd.OutOrStdout())
	out := bufio.NewWriterSize(cmd.OutOrStdout(), 1<<20)
	counts := search.NewCounts(o.countBy)
	err := eachHit(cmd.Context(), scratch, func(hit *search.Hit) error {
		if page != nil {
			page.Add(hit)
		}
		if o.countBy != "" {
			return counts.Add(hit)
		}
		_, err := out.Write(appendLine(out.AvailableBuffer(), hit))
		if page == nil {
			return err
		}
		return nil // the page needs all hits, and Flush returns the error
	})
	if err == nil {
		err = counts.Write(out, o.format == export.JSONL)
	}
	if err := cmp.Or(err, out.Flush()); !errors.Is(err, syscall.EPIPE) {
		return err
	}
	return nil
}

// showsClaims is true of the order of events too, which could not be followed without their times.
func (o *hitsOutput) showsClaims() bool { return o.parses || o.order == byEvent }

func lineFormat(format string, parses bool) func([]byte, *search.Hit) []byte {
	encoder := &search.Encoder{Parses: parses}
	if format == export.JSONL {
		return encoder.AppendJSON
	}
	return encoder.AppendText
}

func sayCoverage(cmd *cobra.Command, r *search.Report) {
	sayBlindSpots(cmd, r)
	if looking := r.Looking(); looking != "" {
		command.Say(cmd, "%s", looking)
	}
	for _, sentence := range r.Gone.Sentences() {
		command.Say(cmd, "%s", command.Printable(sentence))
	}
	if len(r.GivenUpOn) > 0 {
		command.Say(cmd, sayGivenUpOn, r.GivenUpOn)
	}
	if r.ContextLeftOut > 0 {
		command.Say(cmd, "%d entries of context found no room in memory: lower -C or --jobs to get them", r.ContextLeftOut)
	}
	if r.Index != nil {
		command.Say(cmd, "%s", r.Index.Sentence())
	}
	if r.Kept > 0 {
		command.Say(cmd, "%d hosts were kept from an earlier run, without what they have saved since", r.Kept)
	}
	if r.SetAside > 0 {
		command.Say(cmd, "an earlier run found hits that this one may lack: they are in %d files under %s/ in the search's folder", r.SetAside, search.EarlierDir)
	}
	if !slices.Contains(r.Grant, "*") {
		command.Say(cmd, "the grant covers only %.200q: the verdict says nothing of other hosts", command.Printable(strings.Join(r.Grant, " ")))
	}
	if r.Slice.Of > 0 {
		command.Say(cmd, saySliceOnly, r.Slice)
	}
	if r.QuietestHost != "" {
		command.Say(cmd, "each running host was searched up to its last seal; the oldest is that of %s, %v before the search, and nothing shows whether it has run since",
			command.Printable(r.QuietestHost), r.End().Sub(r.Until).Round(time.Second))
	}
	command.Say(cmd, "%s", lastLine(r))
}

// lastLine has all that the exit code rests on, for those who read nothing else.
func lastLine(r *search.Report) string {
	line := fmt.Sprintf("%s: %d hits on %d hosts, in %d entries%s; all sealed entries were searched, with no blind spot, on %d of %d hosts",
		r.Verdict, r.Hits, len(r.HitsByHost), r.Searched, describeTimes(r.Since, r.End()), r.HostsCovered, r.Hosts)
	if r.Index != nil {
		line += fmt.Sprintf("; %d hours of theirs were not read, and rest on the word of the indexer %s", r.Index.UnreadHours, r.Index.Indexer)
	}
	return line
}

func sayBlindSpots(cmd *cobra.Command, r *search.Report) {
	spots := r.WorstFirst()
	shown := min(len(spots), findingsShown)
	for _, spot := range spots[:shown] {
		command.Say(cmd, "not seen: %s", command.Printable(describeSpot(spot)))
	}
	if rest := spots[shown:]; len(rest) > 0 {
		command.Say(cmd, "%d more blind spots (%s): --report writes them all", len(rest), command.Printable(countKinds(rest)))
	}
	if late := r.LateStarts(); late != "" {
		command.Say(cmd, "not seen: %s", command.Printable(late))
	}
}

// countKinds gives a list such as "3 source, 40 stopped".
func countKinds(spots []search.BlindSpot) string {
	counts := map[rebuild.Kind]int{}
	for _, spot := range spots {
		counts[spot.Kind]++
	}
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[kind], kind))
	}
	return strings.Join(parts, ", ")
}

func describeSpot(spot search.BlindSpot) string {
	text := fmt.Sprintf("%s, %s%s: %s", spot.Host, spot.Kind, describeTimes(spot.Since, spot.Until), spot.Detail)
	if spot.Source != "" {
		text += " (" + spot.Source + ")"
	}
	return text
}

func describeTimes(since, until time.Time) (text string) {
	if !since.IsZero() {
		text += " from " + stampOrDash(since)
	}
	if !until.IsZero() {
		text += " to " + stampOrDash(until)
	}
	return text
}
