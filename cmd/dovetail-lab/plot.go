package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/report"
)

func newPlotCommand() *cobra.Command {
	var outputFile string
	command := &cobra.Command{
		Use:     "plot REPORT...",
		Short:   "Plot CPU, received bytes and p99 of several JSON reports against the validator count",
		Example: "  dovetail-lab plot 16.json 64.json 250.json --out scaling.svg",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			reports := make([]*report.Report, len(paths))
			for index, path := range paths {
				data, err := inputfile.Read(path, inputfile.MaxDocumentBytes)
				if err != nil {
					return err
				}
				reports[index] = new(report.Report)
				if err := json.Unmarshal(data, reports[index]); err != nil {
					return fmt.Errorf("report %s: %w", path, err)
				}
			}
			var image bytes.Buffer
			if err := report.WriteScalingSVG(&image, reports); err != nil {
				return err
			}
			if err := os.WriteFile(outputFile, image.Bytes(), 0o644); err != nil {
				return err
			}
			return cli.Printf(command, map[string]any{"file": outputFile}, "Wrote %s.", outputFile)
		},
	}
	command.Flags().StringVar(&outputFile, "out", "", "write the SVG image to this `file`")
	cli.RequireFlags(command, "out")
	return command
}
