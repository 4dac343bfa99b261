package main

import (
	"encoding/json"
	"io"
	"os"
	"text/tabwriter"
)

// printedJSON tells run whether a command that failed still owes --json its one document.
var printedJSON bool

func printJSON(v any) error {
	printedJSON = true
	enc := json.NewEncoder(os.Stdout)
	enc.SetIndent("", "  ")
	return enc.Encode(v)
}

// newTable lines up the columns of what is written to it, once it is flushed.
func newTable(out io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(out, 0, 0, 2, ' ', 0) }
