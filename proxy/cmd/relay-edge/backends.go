package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/proxy/edge/pool"
)

const maxWeight = 1000

// A backendList is a list whose items, in a file, may also be mappings with an entry's keys.
type backendList struct {
	entries *[]pool.Entry
	none    *bool // if not nil, says whether it was given as a list with no item
	given   bool
}

func (l *backendList) clear() {
	*l.entries, l.given = nil, true
	l.setNone(true)
}

func (l *backendList) add(e pool.Entry) {
	*l.entries = append(*l.entries, e)
	l.setNone(false)
}

func (l *backendList) setNone(none bool) {
	if l.none != nil {
		*l.none = none
	}
}

func (l *backendList) Set(text string) error {
	if !l.given {
		l.clear()
	}
	l.setNone(false) // "" is more likely a template that has failed
	for _, address := range splitList(text) {
		l.add(pool.Entry{Address: address, Weight: 1})
	}
	return nil
}

func (l *backendList) String() string {
	if l.entries == nil { // package flag asks a zero list
		return ""
	}
	var all []string
	for _, e := range *l.entries {
		text := e.Address
		if e.Weight != 1 {
			text += fmt.Sprintf(" (weight %d)", e.Weight)
		}
		if e.Backup {
			text += " (backup)"
		}
		if e.Retire != 0 {
			text += fmt.Sprintf(" (retired at %.3g/s)", e.Retire)
		}
		all = append(all, text)
	}
	return strings.Join(all, ", ")
}

// entryKeys returns flags that set e.
func entryKeys(e *pool.Entry) *flag.FlagSet {
	flags := flag.NewFlagSet("backend", flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.StringVar(&e.Address, "addr", "", "`address`")
	flags.BoolVar(&e.Backup, "backup", false, "")
	flags.Func("weight", fmt.Sprintf("`whole number from 1 to %d`", maxWeight), func(text string) (err error) {
		if e.Weight, err = strconv.Atoi(text); e.Weight < 1 || e.Weight > maxWeight {
			return strconv.ErrRange
		}
		return err
	})
	flags.Func("retire", "`rate, such as 10/s or 30/m`", func(text string) (err error) {
		e.Retire, err = parseRate(text)
		return err
	})
	return flags
}

func parseRate(text string) (rate.Limit, error) {
	digits, unit, _ := strings.Cut(text, "/")
	count, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	per := map[string]time.Duration{"s": time.Second, "m": time.Minute, "h": time.Hour}[strings.TrimSpace(unit)]
	if err != nil || per == 0 || math.IsNaN(count) || count < 0.001 || count > 1e6 {
		return 0, errors.New("not a rate")
	}
	return rate.Limit(count / per.Seconds()), nil
}
