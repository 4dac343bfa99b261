package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/tidewater/relay/internal/admin"
)

// operate runs a drain or a move, shows its progress and prints its result,
// whether or not it succeeds.
func (f *operatorFlags) operate(run func(*admin.Client, func(admin.Progress)) error) error {
	return f.withFleet(func(client *admin.Client) error {
		var view progressView
		err := run(client, view.show)
		view.finish()
		if errors.Is(err, context.Canceled) {
			err = errors.New("detached; the agent carries on. Run a drain again to watch it, or stop it with 'relay cancel'")
		}
		if f.json {
			return errors.Join(err, printJSON(view.last))
		}
		if p := view.last; err == nil || p.Moved > 0 {
			fmt.Printf("Moved %d connections in %.2f s; %d remain, and %d handoffs aborted.\n", p.Moved, p.Seconds, p.Remaining, p.Aborted)
		}
		return err
	})
}

// A progressView is a bar on a terminal, and a line a second anywhere else.
type progressView struct {
	last    admin.Progress
	printed admin.Progress
	bar     *progressbar.ProgressBar
}

func (v *progressView) show(p admin.Progress) {
	v.last = p
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		if p.Phase != v.printed.Phase || p.Seconds >= v.printed.Seconds+1 {
			v.printed = p
			fmt.Fprintf(os.Stderr, "%6.2fs %s: %d moved, %d remaining, %.0f/s\n", p.Seconds, p.Phase, p.Moved, p.Remaining, float64(p.Moved)/max(p.Seconds, 0.001))
		}
		return
	}
	total := max(p.Moved+p.Remaining, 1)
	if v.bar == nil {
		v.bar = progressbar.NewOptions(total, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetWidth(24),
			progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("conn"), progressbar.OptionSetPredictTime(false))
	}
	v.bar.ChangeMax(total)
	v.bar.Describe(fmt.Sprintf("%-22s", p.Phase))
	_ = v.bar.Set(p.Moved) // it only draws
}

func (v *progressView) finish() {
	if v.bar != nil {
		fmt.Fprintln(os.Stderr)
	}
}
