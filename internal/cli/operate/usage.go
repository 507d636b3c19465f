package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	// maxEpochSizes bounds what one server can make us keep. It is two years of a
	// quiet host, or 16 TiB of a flood.
	maxEpochSizes = 1 << 20
	// likeSized is the factor by which an epoch may differ from those before it, and
	// still share their row.
	likeSized = 4
	// usageStragglers is how long the last three servers get once seven have answered.
	usageStragglers = time.Second
)

func newUsageCommand() *cobra.Command {
	var s survey
	var life uint32
	var top int
	var eachEpoch bool
	cmd := &cobra.Command{
		Use:   "usage [HOST]",
		Short: "Show which hosts take the servers' room, or which epochs of one host do",
		Long: `Without HOST, list the lives that take the most room on a server's disk. Beyond
a gibibyte the servers estimate this from a sample, which finds the large ones.

With HOST, list the epochs of one life, exactly. Neighbours of about the same size
and rate share a row, so a flood of over four times the host's usual rate begins a
row of its own. Check that row's time, and give its first epoch to 'shardwitness
purge'. Times are when the servers received an epoch.

Each figure is the fourth highest of the servers' answers, so three liars cannot
make an honest host look like a flood. A server's identity sees every host, and
an investigator's those that the grant covers. No key share is opened.`,
		Example: `  shardwitness usage --cluster cluster.json --identity /etc/shardwitness/server
  shardwitness usage --cluster cluster.json --identity /etc/shardwitness/server web-2 --life 1`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if (len(args) == 1) != (life != 0) {
				return command.UsageError("give both HOST and --life, or neither")
			}
			client, err := s.connect()
			if err != nil {
				return err
			}
			defer client.Close()
			client.Refresh(cmd.Context())
			ctx, cancel := s.withTimeout(cmd.Context())
			defer cancel()

			table := command.NewTable(cmd.OutOrStdout())
			if len(args) == 0 {
				err = showLargestLives(ctx, table, client, top)
			} else {
				err = showEpochs(ctx, table, client, chain.Stream{Host: args[0], Life: life}, eachEpoch)
			}
			return errors.Join(err, table.Flush())
		},
	}
	s.addFlags(cmd, 5*time.Minute)
	cmd.Flags().Lookup("identity").Usage = "the `DIR` of a server or an investigator"
	cmd.Flags().Uint32Var(&life, "life", 0, "the life of HOST")
	cmd.Flags().IntVar(&top, "top", 20, "list `N` lives")
	// A row for each epoch shows where a flood began. It is off because a life has an epoch for every minute. Turn it
	// on to choose the epoch from which to purge. The gain was not measured. No journal entry is about this switch;
	// the nearest is journal/purges.md.
	cmd.Flags().BoolVar(&eachEpoch, "each", false, "give each epoch a row of its own")
	return cmd
}

func showLargestLives(ctx context.Context, w io.Writer, client *wire.Client, top int) error {
	lists, err := listsOfSeven[wire.Usage](ctx, client, &wire.AskUsage{}, wire.MaxUsages)
	if err != nil {
		return err
	}
	usages := believedUsages(lists)
	if len(usages) == 0 {
		return errors.New("the servers hold nothing that this identity may see: use a server's identity, which sees every host")
	}
	cluster := client.Cluster()
	fmt.Fprint(w, "HOST\tLIFE\tON EACH SERVER\tNOTES\n")
	for _, u := range usages[:min(len(usages), max(top, 1))] {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", u.Stream.Host, u.Stream.Life, roughSize(u.Bytes), purgeNotes(cluster, u.Stream))
	}
	return nil
}

func purgeNotes(c *trust.Cluster, stream chain.Stream) string {
	for _, order := range c.PurgesOf(stream.Host) {
		if order.Life == stream.Life {
			return "purged " + command.DescribeExtent(order)
		}
	}
	for _, hold := range c.Holds {
		if hold.Covers(stream.Host) {
			return "under the legal hold " + hold.Name
		}
	}
	return ""
}

// believedUsages returns the streams that four servers list, the largest first.
func believedUsages(lists [][]wire.Usage) []wire.Usage {
	streamOf := func(u wire.Usage) chain.Stream { return u.Stream }
	var usages []wire.Usage
	for stream, claims := range claimsOfFour(lists, streamOf) {
		bytes := fourthHighest(claims, func(u wire.Usage) uint64 { return u.Bytes })
		usages = append(usages, wire.Usage{Stream: stream, Bytes: bytes})
	}
	slices.SortFunc(usages, func(a, b wire.Usage) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), a.Stream.Compare(b.Stream)) })
	return usages
}

func showEpochs(ctx context.Context, w io.Writer, client *wire.Client, stream chain.Stream, eachEpoch bool) error {
	if err := trust.CheckName(stream.Host); err != nil {
		return err
	}
	lists, err := listsOfSeven[wire.EpochSize](ctx, client, &wire.AskEpochSizes{Stream: stream}, maxEpochSizes)
	if err != nil {
		return err
	}
	epochs := believedEpochs(lists)
	isListed := slices.ContainsFunc(lists, func(list []wire.EpochSize) bool { return len(list) > 0 })
	if len(epochs) == 0 && isListed {
		return command.ExitError{Code: exitPartial, Err: fmt.Errorf("fewer than four of the servers that answered list %s: see 'shardwitness status'", stream)}
	}
	if len(epochs) == 0 {
		return fmt.Errorf("the servers hold nothing of %s, life %d", stream.Host, stream.Life)
	}

	fmt.Fprint(w, "FROM EPOCH\tTO EPOCH\tFIRST ENTRY\tRECEIVED FROM\tIN A MINUTE\tEACH EPOCH\tON EACH SERVER\n")
	for _, row := range epochRows(epochs, eachEpoch) {
		received := time.UnixMicro(row.first.Received).UTC().Format(time.RFC3339)
		fmt.Fprintf(w, "%d\t%d\t%d\t%s\t%s\t%s\t%s\n", row.first.Epoch, row.lastEpoch, row.first.FirstSeq, received,
			roughSize(row.rates/row.count), roughSize(row.bytes/row.count), roughSize(row.bytes))
	}
	return nil
}

// An epochRow is neighbouring epochs of about one size and one rate.
type epochRow struct {
	first               wire.EpochSize
	lastEpoch           uint32
	count, bytes, rates uint64 // summed over its epochs
}

// epochRows goes by rates too, since an epoch ends once it is full. A busy host's flood makes its epochs shorter, and hardly larger.
func epochRows(epochs []wire.EpochSize, eachEpoch bool) []*epochRow {
	var rows []*epochRow
	var row *epochRow
	length := time.Minute // the last epoch is taken to be as long as the one before
	for i, epoch := range epochs {
		if i+1 < len(epochs) {
			length = time.UnixMicro(epochs[i+1].Received).Sub(time.UnixMicro(epoch.Received))
		}
		// No epoch lasts over a minute, and the times of receipt say little below a second.
		rate := uint64(float64(epoch.Bytes) / min(max(length, time.Second), time.Minute).Minutes())
		fitsRow := row != nil && isLikeSized(epoch.Bytes, row.bytes/row.count) && isLikeSized(rate, row.rates/row.count)
		if eachEpoch || !fitsRow {
			row = &epochRow{first: epoch}
			rows = append(rows, row)
		}
		row.lastEpoch = epoch.Epoch
		row.count++
		row.bytes += epoch.Bytes
		row.rates += rate
	}
	return rows
}

func isLikeSized(a, b uint64) bool { return max(a, b)/likeSized <= min(a, b) }

// believedEpochs returns the epochs that four servers list, in order.
func believedEpochs(lists [][]wire.EpochSize) []wire.EpochSize {
	byEpoch := claimsOfFour(lists, func(e wire.EpochSize) uint32 { return e.Epoch })
	var epochs []wire.EpochSize
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		claims := byEpoch[epoch]
		epochs = append(epochs, wire.EpochSize{
			Epoch:    epoch,
			Received: fourthHighest(claims, func(e wire.EpochSize) int64 { return e.Received }),
			FirstSeq: fourthHighest(claims, func(e wire.EpochSize) uint64 { return e.FirstSeq }),
			Bytes:    fourthHighest(claims, func(e wire.EpochSize) uint64 { return e.Bytes }),
		})
	}
	return epochs
}

// claimsOfFour sorts the servers' claims by what they are about, and keeps the
// subjects that four servers speak of. Only a server's first claim on a subject counts.
func claimsOfFour[T any, K comparable](lists [][]T, subjectOf func(T) K) map[K][]T {
	claims := map[K][]T{}
	for _, list := range lists {
		seen := map[K]bool{}
		for _, claim := range list {
			subject := subjectOf(claim)
			if !seen[subject] {
				seen[subject] = true
				claims[subject] = append(claims[subject], claim)
			}
		}
	}
	maps.DeleteFunc(claims, func(_ K, about []T) bool { return len(about) < disperse.Needed })
	return claims
}

// fourthHighest returns the highest figure that an honest server reaches.
func fourthHighest[T any, F cmp.Ordered](claims []T, figureOf func(T) F) F {
	var figures []F
	for _, claim := range claims {
		figures = append(figures, figureOf(claim))
	}
	slices.Sort(figures)
	return figures[len(figures)-disperse.Needed]
}

// listsOfSeven asks all servers for a list, and returns those of seven or more.
// With fewer, three liars could hide a flood.
func listsOfSeven[T any, M interface {
	*T
	wire.Message
}](ctx context.Context, client *wire.Client, question wire.Message, limit int) ([][]T, error) {
	ask := func(ctx context.Context, server int) (list []T, err error) {
		err = client.Ask(ctx, server, question, func(f wire.Frame) error {
			if len(list) == limit {
				return wire.ErrEnough
			}
			var item T
			err := f.Decode(M(&item))
			list = append(list, item)
			return err
		})
		return list, err
	}
	result := census.Ask(ctx, ask, census.Seven, census.For(usageStragglers))
	if err := refusalIn(result.Failures); err != nil {
		return nil, err
	}
	lists := result.Answers
	if len(lists) < disperse.Quorum {
		return nil, command.ExitError{Code: exitPartial, Err: fmt.Errorf("only %d servers answered, and this needs seven: see 'shardwitness status'", len(lists))}
	}
	return lists, nil
}

// roughSize writes a number of bytes for a person.
func roughSize(bytes uint64) string {
	size, unit := float64(bytes), "B"
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB", "PiB"} {
		if size >= 1024 {
			size, unit = size/1024, larger
		}
	}
	return fmt.Sprintf("%.1f %s", size, unit)
}
