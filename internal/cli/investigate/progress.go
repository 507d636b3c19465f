package investigate

import (
	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/shardwitness/shardwitness/internal/cli/command"
)

// A progressBar is nil unless messages go to a terminal.
type progressBar struct {
	screen *mpb.Progress
	bar    *mpb.Bar
}

func newProgressBar(cmd *cobra.Command, name, unit string) *progressBar {
	if !command.IsTerminal(cmd.ErrOrStderr()) {
		return nil
	}
	screen := mpb.New(mpb.WithOutput(cmd.ErrOrStderr()))
	return &progressBar{screen, screen.AddBar(0,
		mpb.PrependDecorators(decor.Name(name), decor.CountersNoUnit(" %d of %d "+unit)),
		mpb.AppendDecorators(decor.Percentage(), decor.Name(" "), decor.AverageETA(decor.ET_STYLE_GO)))}
}

func (p *progressBar) show(done, total int) {
	if p != nil {
		p.bar.SetTotal(int64(total), false)
		p.bar.SetCurrent(int64(done))
	}
}

func (p *progressBar) close() {
	if p != nil {
		p.bar.Abort(true)
		p.screen.Wait()
	}
}

// A passingBar is on the screen only from a task's first step to its last, and comes again for the next task.
type passingBar struct {
	cmd        *cobra.Command
	name, unit string
	bar        *progressBar
}

func (p *passingBar) show(done, total int) {
	if done == total {
		p.close()
		return
	}
	if p.bar == nil {
		p.bar = newProgressBar(p.cmd, p.name, p.unit)
	}
	p.bar.show(done, total)
}

func (p *passingBar) close() {
	p.bar.close()
	p.bar = nil
}
