package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/term"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

// operate runs a drain or a move, shows its progress and prints its result,
// whether or not it succeeds.
func (f *operatorFlags) operate(run func(*admin.Client, func(admin.Progress)) error) error {
	return f.withFleet(func(client *admin.Client) error {
		view := progressView{last: admin.Progress{Uncounted: true}}
		err := run(client, view.show)
		view.finish()
		if errors.Is(err, context.Canceled) {
			err = errors.New("detached; the agent carries on. Run a drain again to watch it, or stop it with 'relay cancel'")
		}
		if f.json {
			return errors.Join(err, cli.PrintJSON(outcomeOf(view.last, err)))
		}
		if p := view.last; err == nil || p.Moved > 0 {
			fmt.Printf("Moved %d connections in %.2f s; %s remain, and %d handoffs aborted.\n", p.Moved, p.Seconds, remaining(p), p.Aborted)
		}
		if p := view.last; p.Unconfirmed > 0 {
			fmt.Printf("%d of those are unconfirmed: their targets sent no receipts for them.\n", p.Unconfirmed)
		}
		if p := view.last; p.Ended > 0 {
			fmt.Printf("%d other connections did not move, and have ended.\n", p.Ended)
		}
		if p := view.last; p.Evicted > 0 {
			fmt.Printf("%d connections could not move, and were evicted.\n", p.Evicted)
		}
		if p := view.last; p.Handshakes > 0 && f.drains {
			fmt.Printf(handshakesGivenUp, p.Handshakes)
		} else if p.Handshakes > 0 {
			fmt.Printf("%d handshakes are unfinished. Each will follow its bucket if it finishes.\n", p.Handshakes)
		}
		return err
	})
}

const handshakesGivenUp = "%d handshakes were unfinished when the drain could wait no longer, and were given up.\n"

// An outcome says why it is incomplete, so that its zeros cannot pass for success.
type outcome struct {
	admin.Progress
	Error string `json:"error,omitempty"`
}

func outcomeOf(p admin.Progress, err error) outcome {
	result := outcome{Progress: p}
	result.Uncounted = p.Uncounted && err != nil
	if err != nil {
		result.Error = err.Error()
	}
	return result
}

func remaining(p admin.Progress) string {
	if p.Uncounted {
		return fmt.Sprint(p.Remaining, " or more")
	}
	return fmt.Sprint(p.Remaining)
}

// A progressView is a bar on a terminal, and a line a second anywhere else.
type progressView struct {
	last    admin.Progress
	printed admin.Progress
	drawn   bool
}

func (v *progressView) show(p admin.Progress) {
	for _, why := range p.PassedOver {
		if !slices.Contains(v.last.PassedOver, why) {
			v.finish()
			fmt.Fprintln(os.Stderr, "passing over", why)
		}
	}
	v.last = p
	if columns, _, err := term.GetSize(int(os.Stderr.Fd())); err == nil {
		v.drawn = true
		// A line that wrapped could not be drawn over.
		fmt.Fprintf(os.Stderr, "\r%.*s\x1b[K", cmp.Or(columns, 80)-1, bar(p))
	} else if p.Phase != v.printed.Phase || p.Seconds >= v.printed.Seconds+1 {
		v.printed = p
		fmt.Fprintf(os.Stderr, "%6.2fs %s\n", p.Seconds, describeProgress(p))
	}
}

func (v *progressView) finish() {
	if v.drawn {
		fmt.Fprintln(os.Stderr)
		v.drawn = false
	}
}

func bar(p admin.Progress) string {
	const width = 16
	filled := width * p.Moved / max(p.Moved+p.Remaining, 1)
	if p.Phase == admin.Done {
		filled = width
	}
	return fmt.Sprintf("|%-*s| %s", width, strings.Repeat("█", filled), describeProgress(p))
}

func describeProgress(p admin.Progress) string {
	s := fmt.Sprintf("%s: %d moved, %s remaining, %.0f/s", p.Phase, p.Moved, remaining(p), float64(p.Moved)/max(p.Seconds, 0.001))
	return strings.Join(append([]string{s}, p.WaitingFor...), "; ")
}
