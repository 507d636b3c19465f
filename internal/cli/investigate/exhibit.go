package investigate

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/exhibits"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/rebuild"
)

// rebuildsForExhibit run at once.
const rebuildsForExhibit = 64

// usualMaxExtra allows for the batches of many ordinary lines, but not for those that a backlog has filled.
const usualMaxExtra = 1000

type exhibitOptions struct {
	cluster, identity   string
	out, report, format string
	caseName, lines     string
	maxExtra            int
	patience            time.Duration
}

func newExhibitCommand() *cobra.Command {
	var o exhibitOptions
	cmd := &cobra.Command{
		Use:   "exhibit --out FILE (HOST/LIFE:SEQ... | --lines HITS)",
		Short: "Make one small file that proves some lines, and discloses little else",
		Long: `Exhibit proves the given lines of any hosts, and writes a file from which 'verify'
proves them again offline. Name each line as search does, or give search's output.

Lines are sealed in batches, and a batch opens whole. So before it writes the file,
exhibit lists on standard output every other entry that the file discloses. Read
those before you hand it on. With --max-extra 0 it writes nothing if there are any.

An exhibit shows that each line was sealed by its host and is stored by seven
servers. It does not show that nothing is missing: 'rebuild --evidence' does that.

It exits with 3 if too few servers have answered, and with 1 if a line is not
proven or --max-extra is passed. No file is written then. It writes the file but
exits with 5, as 'verify' will, if an earlier release has sealed one of the lines.`,
		Example: `  shardwitness exhibit --case 42 --out 42.exhibit bastion-1/1:1571 db-02/1:2445
  shardwitness search -w -e 203.0.113.66 --since 6h --format jsonl > hits.jsonl
  shardwitness exhibit --case 42 --out 42.exhibit --lines hits.jsonl --max-extra 50 --report 42.html`,
		RunE: o.run,
	}
	command.ClusterFlag(cmd, &o.cluster)
	command.IdentityFlag(cmd, &o.identity)
	flags := cmd.Flags()
	flags.StringVar(&o.out, "out", "", "write the exhibit to `FILE`")
	flags.StringVar(&o.lines, "lines", "", "exhibit every line of `FILE`, as search or rebuild wrote it, or of standard input for -")
	flags.StringVar(&o.caseName, "case", "", "the `TEXT` that names the case")
	flags.IntVar(&o.maxExtra, "max-extra", usualMaxExtra, "write no exhibit that discloses more than `N` other entries")
	flags.StringVar(&o.report, "report", "", "write what 'verify --report' would to `FILE`: a page with the lines if it ends in .html, or else JSON")
	command.ChoiceFlag(cmd, &o.format, "format", "how to list the other entries", "text", export.JSONL)
	patienceFlag(cmd, &o.patience)
	return cmd
}

func (o *exhibitOptions) check(args []string) error {
	switch {
	case o.out == "":
		return command.UsageError("give the exhibit a name with --out")
	case len(args) == 0 && o.lines == "":
		return command.UsageError("name the lines as HOST/LIFE:SEQ, or give --lines")
	case o.maxExtra < 0:
		return command.UsageError("--max-extra cannot be negative")
	case o.patience < time.Second:
		return errImpatient
	}
	if err := exhibit.CheckText(o.caseName); err != nil {
		return command.UsageError("--case: %w", err)
	}
	read := []string{o.lines, o.cluster, filepath.Join(o.identity, identity.KeysFile), filepath.Join(o.identity, identity.CredentialFile)}
	return cmp.Or(checkResultNames([]string{o.out, o.report}, read...), checkEvidenceName(o.out))
}

func (o *exhibitOptions) choose(cmd *cobra.Command, args []string) (*exhibits.Choice, error) {
	choice := new(exhibits.Choice)
	for _, arg := range args {
		if err := choice.Add(arg); err != nil {
			return nil, command.UsageError("%w", err)
		}
	}
	if o.lines == "" {
		return choice, nil
	}
	list, err := openInput(cmd, o.lines)
	if err != nil {
		return nil, err
	}
	defer list.Close()
	if err := choice.AddList(list); err != nil {
		return nil, fmt.Errorf("%s: %w", o.lines, err)
	}
	return choice, nil
}

// openInput opens a file, or the standard input for "-".
func openInput(cmd *cobra.Command, name string) (io.ReadCloser, error) {
	if name == "-" {
		return io.NopCloser(cmd.InOrStdin()), nil
	}
	return os.Open(name)
}

func (o *exhibitOptions) run(cmd *cobra.Command, args []string) error {
	if err := o.check(args); err != nil {
		return err
	}
	choice, err := o.choose(cmd, args)
	if err != nil {
		return err
	}
	out, err := createEvidence(cmd, o.out)
	if err != nil {
		return err
	}
	defer out.discard()
	reportFile, err := createResult(o.report)
	if err != nil {
		return err
	}
	defer reportFile.discard()

	file, shows, err := o.prove(cmd, choice)
	if errors.Is(err, rebuild.ErrTooFewServers) {
		advice := fmt.Errorf("%w: try again, or hand over 'rebuild --evidence', which needs only four", err)
		return command.ExitError{Code: rebuild.Incomplete.ExitCode(), Err: advice}
	}
	if err != nil {
		return err
	}
	if err := o.listExtra(cmd, shows); err != nil {
		return err
	}
	if shows.Extra() > o.maxExtra {
		return fmt.Errorf("the exhibit would disclose %d other entries, and --max-extra allows %d, so it was not written: read them, and raise it if they may be disclosed", shows.Extra(), o.maxExtra)
	}
	out.Write(file) // keep returns its error
	if err := out.keep(); err != nil {
		return err
	}
	return reportOnExhibit(cmd, shows, reportFile)
}

func (o *exhibitOptions) prove(cmd *cobra.Command, choice *exhibits.Choice) ([]byte, *rebuild.Exhibit, error) {
	investigator, err := rebuild.Connect(o.cluster, o.identity)
	if err != nil {
		return nil, nil, err
	}
	defer investigator.Close()
	investigator.Refresh(cmd.Context())
	investigator.Patience = o.patience
	investigator.Among = min(rebuildsForExhibit, len(choice.Places))
	file, shows, err := investigator.Exhibit(cmd.Context(), rebuild.ExhibitRequest{Places: choice.Places, Case: o.caseName, Program: thisProgram()})
	if err != nil {
		return nil, nil, err
	}
	return file, shows, choice.CheckTexts(shows)
}

func thisProgram() string { return "shardwitness " + command.Version() }

// listExtra writes the entries that were not chosen. It is no error if their reader has had enough.
func (o *exhibitOptions) listExtra(cmd *cobra.Command, shows *rebuild.Exhibit) error {
	signal.Ignore(syscall.SIGPIPE)
	appendLine := lineFormat(o.format, false)
	out := bufio.NewWriter(cmd.OutOrStdout())
	for _, e := range shows.Entries {
		if !e.IsChosen {
			out.Write(appendLine(out.AvailableBuffer(), &search.Hit{Entry: e.Entry})) // Flush returns its error
		}
	}
	if err := out.Flush(); !errors.Is(err, syscall.EPIPE) {
		return err
	}
	return nil
}

// reportOnExhibit writes the report, if one is wanted, and says the last words.
func reportOnExhibit(cmd *cobra.Command, shows *rebuild.Exhibit, to *resultFile) (err error) {
	report := exhibits.NewReport(shows, thisProgram())
	if to != nil && isPage(to.name) {
		err = exhibits.WritePage(to, shows, report)
	} else if to != nil {
		err = writeIndented(to, report)
	}
	if err != nil {
		return err
	}
	if err := to.keep(); err != nil {
		return err
	}
	for _, warning := range report.Warnings() {
		command.Say(cmd, "WARNING: %s", warning)
	}
	for _, sentence := range report.Registrars() {
		command.Say(cmd, "%s", sentence)
	}
	if report.Extra > 0 {
		command.Say(cmd, "whoever has the exhibit can read %d other entries, which share a batch with these: 'verify --with-extra' writes them too", report.Extra)
	}
	command.Say(cmd, "%s: %d entries of %d hosts, chosen by %s; an exhibit does not show that nothing else was logged",
		report.Verdict, report.Entries, len(report.Hosts), report.Investigator)
	if report.Uncommitted > 0 {
		return command.ExitError{Code: rebuild.Open.ExitCode()}
	}
	return nil
}
