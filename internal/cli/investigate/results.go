package investigate

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/report"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/internal/tune/process"
	"github.com/shardwitness/shardwitness/rebuild"
)

const findingsShown = 20

const verdictHelp = `The exit code is the verdict:
  0  intact      everything asked for is proven, edges included
  3  incomplete  too few servers answered, or supplied what was asked for: try again
  4  damaged     at least one gap, alteration, insertion, truncation, fork or purge
  5  open        all is valid, but the stream, an epoch or the window has no proven end
  5  retired     all is proven up to a clean stop, and the host was retired by the window's end
  5  absent      the host did not exist in the window

A stop between two runs leaves the verdict alone, and is named in the last line. A
window is open if the host was not recording at its end, or its clock cuts it short.
Among many hosts, one that is retired or absent counts only if you name it, or --inventory does.`

// outputOptions are what rebuild and verify share.
type outputOptions struct{ format, report, apart string }

func (o *outputOptions) flags(cmd *cobra.Command) {
	command.ChoiceFlag(cmd, &o.format, "format", "how to write the entries", export.JSONL, export.Raw)
	cmd.Flags().StringVar(&o.report, "report", "", "write the verdict and every finding to `FILE`: a page if it ends in .html, or else JSON")
	cmd.Flags().StringVar(&o.apart, "apart", "", "write entries that are signed but not valid (insertions, forks, strays) to `FILE`")
}

// A proof is a rebuild or a verification that is ready to run.
type proof func(each func(rebuild.Entry) error, apart func(rebuild.Entry, string)) (*rebuild.Report, error)

// produce runs a proof, writes all that it yields, and exits with its verdict.
func (o *outputOptions) produce(cmd *cobra.Command, prove proof) error {
	process.ShapeRebuildHeap()
	reportFile, err := createResult(o.report)
	if err != nil {
		return err
	}
	defer reportFile.discard()
	apartFile, err := createResult(o.apart)
	if err != nil {
		return err
	}
	defer apartFile.discard()
	var apart func(rebuild.Entry, string)
	if apartFile != nil {
		apart = func(e rebuild.Entry, why string) { apartFile.Write(export.AppendApart(nil, e, why)) }
	}
	widenPipe(cmd.OutOrStdout())
	out := export.NewWriter(cmd.OutOrStdout(), export.Options{Format: o.format, Terminal: command.IsTerminal(cmd.OutOrStdout()), Hash: reportFile != nil})
	report, err := prove(out.Add, apart)
	output, closing := out.Close()
	if err := cmp.Or(err, closing); err != nil {
		return err
	}
	if err := apartFile.keep(); err != nil {
		return err
	}
	report.Output = output
	if reportFile != nil {
		if err := writeReport(reportFile, report); err != nil {
			return err
		}
		if err := reportFile.keep(); err != nil {
			return err
		}
	}
	sayFindings(cmd, report)
	return exitOn(report.Verdict)
}

func exitOn(verdict rebuild.Verdict) error {
	if code := verdict.ExitCode(); code != 0 {
		return command.ExitError{Code: code}
	}
	return nil
}

// isPage reports whether a report of that name is to be a web page.
func isPage(name string) bool { return strings.EqualFold(filepath.Ext(name), ".html") }

func writeReport(to *resultFile, r *rebuild.Report) error {
	if isPage(to.name) {
		return report.WriteHTML(to, r)
	}
	return writeIndented(to, r)
}

func writeIndented(to io.Writer, value any) error {
	encoder := json.NewEncoder(to)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false) // or a search of the report for "<" or "&" would miss it
	return encoder.Encode(value)
}

// sayFindings shows the findings that decide the verdict ahead of the others.
func sayFindings(cmd *cobra.Command, report *rebuild.Report) {
	shown := 0
	for _, deciding := range []bool{true, false} {
		for _, f := range report.Findings {
			if shown < findingsShown && deciding == (f.Kind.Verdict() != rebuild.Intact) {
				shown++
				command.Say(cmd, "%s: %s%s", f.Kind, placeOf(f), detailOf(f))
			}
		}
	}
	if more := len(report.Findings) - shown; more > 0 {
		command.Say(cmd, "%d more findings: --report writes them all", more)
	}
	if report.Apart > 0 {
		command.Say(cmd, "%d entries are signed but not valid: --apart writes them", report.Apart)
	}
	warnWithheld(cmd, report)
	if report.FromImages && report.Offline {
		command.Say(cmd, "%s", verdict.OfImages)
	}
	if report.SignerRevoked {
		command.Say(cmd, "WARNING: the authority has revoked the key of %s that signed this evidence. The entries are still proven, "+
			"but that nothing was left out is only that key's word.", report.Investigator)
	}
	if report.SignersVerdict != "" {
		command.Say(cmd, "%s", report.OfSignersVerdict())
	}
	sayDisclosed(cmd, report)
	if report.Scope != nil {
		command.Say(cmd, "%s", report.Scope.Summary())
	}
	command.Say(cmd, "%s", verdictLine(report))
}

// verdictLine is the last thing said, and for many readers the only one. So it
// gives the reservations too: "intact" alone would pass for "nothing happened" (R25).
func verdictLine(report *rebuild.Report) string {
	line := fmt.Sprintf("%s: %s, %d entries proven", report.Subject(), report.Verdict, report.Entries)
	var clauses []string
	for _, reservation := range report.Reservations() {
		clauses = append(clauses, reservation.Text)
	}
	if len(clauses) == 0 {
		return line
	}
	return line + ", but " + strings.Join(clauses, ", and ")
}

// detailOf gives a finding's text, with its times or the input that it names.
func detailOf(f rebuild.Finding) string {
	switch {
	case f.Cause == rebuild.Paused:
		return fmt.Sprintf("%s (%d s or more, between %s and %s by the servers' clocks)", f.Detail, f.Count, stampOrDash(f.Since), stampOrDash(f.Until))
	case f.Kind == rebuild.Source && f.Source == "" && f.Until.After(f.Since):
		return fmt.Sprintf("%s (again and again until %s)", f.Detail, stampOrDash(f.Until))
	case f.Kind == rebuild.Source && f.Source == "":
		return f.Detail
	case f.Kind == rebuild.Source && !f.Since.IsZero():
		return fmt.Sprintf("%s (%s, for %s, from %s to %s)", f.Detail, f.Source, f.Length(), stampOrDash(f.Since), stampOrDash(f.Until))
	case !f.Since.IsZero():
		times := fmt.Sprintf("%s, from %s to %s", f.Length(), stampOrDash(f.Since), stampOrDash(f.Until))
		if !f.SinceWitnessed.IsZero() || !f.UntilWitnessed.IsZero() {
			times += fmt.Sprintf("; witnessed: %s to %s", stampOrDash(f.SinceWitnessed), stampOrDash(f.UntilWitnessed))
		}
		return fmt.Sprintf("%s (%s)", f.Detail, times)
	case f.Trouble == rebuild.SourceUnreadable && f.Count > 0:
		return fmt.Sprintf("%s (%s, for %d s)", f.Detail, f.Source, f.Count)
	case f.Source != "":
		return fmt.Sprintf("%s (%s)", f.Detail, f.Source)
	}
	return f.Detail
}

func stampOrDash(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.Format(time.RFC3339)
}

// sayDisclosed tells whoever holds evidence what they would give away with it.
func sayDisclosed(cmd *cobra.Command, reports ...*rebuild.Report) {
	for _, sentence := range report.Disclosed(reports...) {
		command.Say(cmd, "%s", sentence)
	}
}

// warnWithheld says which entries another question or another grant would get (R23, R28).
func warnWithheld(cmd *cobra.Command, report *rebuild.Report) {
	if report.OutsideGrant > 0 && report.Count(rebuild.Unavailable) > 0 {
		command.Say(cmd, "WARNING: the servers withhold %d epochs of %s, because by their clocks they received them after your grant ends, or they are from before it begins. "+
			"Trying again will not help: ask the authority for a grant that ends later or begins earlier.", report.OutsideGrant, report.Host)
	}
	if report.Withheld > 0 {
		command.Say(cmd, "WARNING: %d entries that claim a time in this window were left out, because the clock of %s had been past its end "+
			"before they were sealed. To get them, rebuild without --until.", report.Withheld, report.Host)
	}
}

func placeOf(f rebuild.Finding) string {
	switch {
	case f.Life == 0:
		return ""
	case f.Kind == rebuild.Purged && f.Last == 0:
		return fmt.Sprintf("life %d, from %d: ", f.Life, f.First)
	case f.LastMissing() == 0:
		return fmt.Sprintf("life %d, at %d: ", f.Life, f.First)
	}
	return fmt.Sprintf("life %d, %d to %d: ", f.Life, f.First, f.LastMissing())
}
