package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/report"
)

// reportFlags name the report files.
type reportFlags struct{ jsonPath, htmlPath, markdownPath string }

func (f *reportFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.jsonPath, "report", "", "write the JSON report to this `file`")
	command.Flags().StringVar(&f.htmlPath, "html", "", "write a self-contained HTML report to this `file`")
	command.Flags().StringVar(&f.markdownPath, "markdown", "", "write all tables of the time breakdown to this `file`")
}

// createDirectories lets a wrong path fail before a run instead of after it.
func (f *reportFlags) createDirectories() error {
	return errors.Join(os.MkdirAll(filepath.Dir(f.jsonPath), 0o755), os.MkdirAll(filepath.Dir(f.htmlPath), 0o755), os.MkdirAll(filepath.Dir(f.markdownPath), 0o755))
}

func writeFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// checkHistories writes the reports, and fails if there is a violation.
func (f *reportFlags) checkHistories(command *cobra.Command, paths []string) error {
	checked, err := checker.CheckFiles(paths)
	if err != nil {
		return err
	}
	result := report.Build(checked)
	if err := errors.Join(cli.Print(command, result, result.WriteSummary), writeFile(f.jsonPath, result.WriteJSON), writeFile(f.htmlPath, result.WriteHTML), writeFile(f.markdownPath, result.WriteMarkdown)); err != nil {
		return err
	}
	if len(result.Violations) > 0 {
		return fmt.Errorf("the run has violations; the first is of %s", result.Violations[0].Promise)
	}
	return nil
}

func newCheckCommand() *cobra.Command {
	var reports reportFlags
	command := &cobra.Command{
		Use:     "check HISTORY...",
		Short:   "Merge and check the history files of one run; a directory is searched for them",
		Example: "  dovetail-lab check histories/ --report report.json --html report.html",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			paths, err := history.FindFiles(arguments...)
			if err := errors.Join(err, reports.createDirectories()); err != nil {
				return err
			}
			return reports.checkHistories(command, paths)
		},
	}
	reports.register(command)
	return command
}
