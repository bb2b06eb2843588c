// Package cli holds the flags, output and exit handling that all commands share.
package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/keys/signers"
	"github.com/dovetail-clearing/dovetail/internal/logqueue"
)

const (
	jsonFlag = "json"
	// exitPINRejected is EX_NOPERM of sysexits.h. A service manager must not restart the command, because that could lock the token.
	exitPINRejected = 77
)

// ExitError selects an exit status.
type ExitError struct {
	Status int
	Err    error
}

func (e *ExitError) Error() string { return e.Err.Error() }

func (e *ExitError) Unwrap() error { return e.Err }

// MarkNoEffect gives status 1 to an error that shows that no run of this command line can have had an effect, such as an invalid flag.
// It returns nil for nil.
func MarkNoEffect(err error) error {
	if err == nil {
		return nil
	}
	return &ExitError{Status: 1, Err: err}
}

// Execute adds --json to root, runs it and returns the exit status. The first SIGINT or SIGTERM
// cancels the command's context; the second one has its default effect.
func Execute(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return ExecuteContext(ctx, root)
}

// CatchSecondSignal closes secondSignal at the second SIGINT or SIGTERM from now, which then does not end the process. After that signal
// or release, signals have their effect of Execute again.
func CatchSecondSignal() (secondSignal <-chan struct{}, release func()) {
	signals, caught := make(chan os.Signal, 2), make(chan struct{})
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	ctx, release := context.WithCancel(context.Background())
	go func() {
		defer signal.Stop(signals)
		for range cap(signals) {
			select {
			case <-signals:
			case <-ctx.Done():
				return
			}
		}
		close(caught)
	}()
	return caught, release
}

// ExecuteContext is Execute without signal handling.
func ExecuteContext(ctx context.Context, root *cobra.Command) int {
	root.SilenceErrors, root.SilenceUsage = true, true
	root.PersistentFlags().Bool(jsonFlag, false, "print JSON instead of text")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	rejectUnknownSubcommands(root)
	output := &checkedWriter{output: root.OutOrStdout()}
	root.SetOut(output)
	command, err := root.ExecuteContextC(ctx)
	if queue, isQueued := root.ErrOrStderr().(*logqueue.Writer); isQueued {
		defer queue.Flush()
	}
	if err == nil {
		err = output.getError()
	}
	if err == nil {
		return 0
	}
	// The error for a misplaced argument quotes it.
	if message := signers.RedactPIN(err.Error()); IsJSON(command) {
		_ = json.NewEncoder(root.ErrOrStderr()).Encode(map[string]string{"error": message})
	} else {
		fmt.Fprintf(root.ErrOrStderr(), "%s: %s\n", root.Name(), message)
	}
	if exitErr, hasStatus := errors.AsType[*ExitError](err); hasStatus {
		return exitErr.Status
	} else if errors.Is(err, signers.ErrPINRejected) {
		return exitPINRejected
	}
	return 1
}

// QueueErrorOutput puts a queue before standard error, so that a blocked reader delays neither a server nor its exit.
func QueueErrorOutput(command *cobra.Command) *logqueue.Writer {
	queue := logqueue.New(command.ErrOrStderr())
	command.Root().SetErr(queue)
	return queue
}

// checkedWriter keeps the first error of standard output, so that no command exits with 0 after losing a part of its result.
type checkedWriter struct {
	output io.Writer
	err    atomic.Pointer[error]
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	if err != nil {
		w.err.CompareAndSwap(nil, &err)
	}
	return count, err
}

func (w *checkedWriter) getError() error {
	if err := w.err.Load(); err != nil {
		return *err
	}
	return nil
}

// rejectUnknownSubcommands makes a mistyped subcommand an error. By default cobra prints the help
// of a command group and exits with status 0, which a script would take for success.
func rejectUnknownSubcommands(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if command.HasSubCommands() && !command.Runnable() {
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		rejectUnknownSubcommands(command)
	}
}

// IsJSON reports whether --json is set.
func IsJSON(command *cobra.Command) bool {
	flag := command.Flag(jsonFlag)
	return flag != nil && flag.Value.String() == "true"
}

// Print writes value as one line of JSON if --json is set, and otherwise calls writeText.
func Print(command *cobra.Command, value any, writeText func(output io.Writer)) error {
	if IsJSON(command) {
		return json.NewEncoder(command.OutOrStdout()).Encode(value)
	}
	output := bufio.NewWriter(command.OutOrStdout())
	writeText(output)
	return output.Flush() // which reports the first failed write
}

// Printf is Print with a formatted line as the text form.
func Printf(command *cobra.Command, value any, format string, arguments ...any) error {
	return Print(command, value, func(output io.Writer) { fmt.Fprintf(output, format+"\n", arguments...) })
}

// RequireFlags marks the named flags of command as required.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}
