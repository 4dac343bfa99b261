package main

import (
	"errors"
	"log/slog"
	"os"

	"github.com/spf13/cobra"
)

// logFlags say what a daemon logs, and how.
type logFlags struct {
	level slog.Level
	json  bool
}

func (f *logFlags) register(cmd *cobra.Command) {
	cmd.Flags().TextVar(&f.level, "log", f.level, "the lowest `level` to log: debug, info, warn or error")
	cmd.Flags().Func("log-format", "the log's `format`: text or json (default text)", func(s string) error {
		if f.json = s == "json"; !f.json && s != "text" {
			return errors.New("it must be text or json")
		}
		return nil
	})
}

// logger returns the log of a daemon. In JSON, which is for collectors that
// mix many logs, every line says whose it is.
func (f *logFlags) logger(cmd *cobra.Command, node string) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.level}
	if f.json {
		return slog.New(slog.NewJSONHandler(os.Stderr, options)).With("daemon", cmd.Name(), "node", node)
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}
