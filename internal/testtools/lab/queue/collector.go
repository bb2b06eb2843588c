package queue

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/cluster"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/collect"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/report"
)

const (
	labLogName = "lab.log"
	// tarOverheadBytes bounds the header and the padding of a last file, and the end of the archive.
	tarOverheadBytes = 3072
)

// Collect checks each run once its hosts have sent their files, or at its end with those that it has. It writes the
// reports to outputDirectory, and archives of the hosts' files that have at most maxArchiveBytes together.
func (q *Queue) Collect(ctx context.Context, outputDirectory string, maxArchiveBytes int64) error {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	var group sync.WaitGroup
	errs := make([]error, len(q.Runs))
	for index, run := range q.Runs {
		group.Go(func() {
			if err := q.collectRun(ctx, &run, filepath.Join(outputDirectory, run.Name), maxArchiveBytes/int64(len(q.Runs))); err != nil {
				q.logf(&run, "%v", err)
				errs[index] = fmt.Errorf("%s: %w", run.Name, err)
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

func (q *Queue) collectRun(ctx context.Context, run *Run, outputPrefix string, maxArchiveBytes int64) (err error) {
	directory, remove, err := cluster.CreateTemporaryDirectory(q.config.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	listenHost := "0.0.0.0"
	if net.ParseIP(q.collectorHost).IsLoopback() {
		listenHost = q.collectorHost
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(listenHost, strconv.Itoa(run.collectorPort)))
	if err != nil {
		return err
	}
	receiveContext, cancel := context.WithDeadline(ctx, run.EndTime)
	defer cancel()
	if err := collect.Receive(receiveContext, listener, run.HostCount, directory); err != nil {
		q.logf(run, "%v", err) // the checker reports each history that is incomplete
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	result, err := writeReports(directory, outputPrefix)
	err = errors.Join(err, writeArchive(directory, outputPrefix+"-files.tar", listSlowValidators(result), maxArchiveBytes))
	if err != nil {
		return err
	}
	if len(result.Violations) > 0 {
		return fmt.Errorf("the run has violations; the first is of %s", result.Violations[0].Promise)
	}
	q.logf(run, "no violation; the p99 is %.0f ms", result.Latency.P99)
	return nil
}

// writeReports returns an empty report if the histories in directory cannot be checked.
func writeReports(directory, outputPrefix string) (*report.Report, error) {
	paths, err := history.FindFiles(directory)
	if err != nil {
		return new(report.Report), err
	}
	checked, err := checker.CheckFiles(paths)
	if err != nil {
		return new(report.Report), err
	}
	result := report.Build(checked)
	var summary, encoded, markdown bytes.Buffer
	result.WriteSummary(&summary)
	if err := errors.Join(result.WriteJSON(&encoded), result.WriteMarkdown(&markdown)); err != nil {
		return result, err
	}
	return result, errors.Join(
		os.WriteFile(outputPrefix+".txt", summary.Bytes(), 0o644), os.WriteFile(outputPrefix+".json", encoded.Bytes(), 0o644), os.WriteFile(outputPrefix+".md", markdown.Bytes(), 0o644))
}

func listSlowValidators(result *report.Report) (validators []int) {
	for _, interval := range append([]report.Interval{result.TimeBreakdown.Interval}, result.TimeBreakdown.Intervals...) {
		for _, slow := range interval.SlowestValidators {
			validators = append(validators, slow.Validator)
		}
	}
	return validators
}

// rankFile gives a lower number to a file that explains more.
func rankFile(name string, slowValidators []int) int {
	switch {
	case strings.HasPrefix(name, labLogName):
		return 0
	case slices.ContainsFunc(slowValidators, func(validator int) bool { return name == fmt.Sprintf("validator-%d.log.gz", validator) }):
		return 1
	case strings.HasSuffix(name, history.FileSuffix):
		return 4
	case strings.HasSuffix(name, ".log.gz"):
		return 3
	}
	return 2 // profiles and metrics
}

// writeArchive writes as many of the hosts' files in directory to path as fit in maxBytes. They are compressed already.
func writeArchive(directory, path string, slowValidators []int, maxBytes int64) error {
	sources, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	if err != nil {
		return err
	}
	ranks := make(map[string]int)
	for _, source := range sources {
		ranks[source] = rankFile(filepath.Base(source), slowValidators)
	}
	slices.SortStableFunc(sources, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	for _, source := range sources {
		data, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		if int64(buffer.Len()+len(data)+tarOverheadBytes) > maxBytes {
			continue
		}
		name := filepath.Join(filepath.Base(filepath.Dir(source)), filepath.Base(source))
		if err := archive.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(data))}); err != nil {
			return err
		}
		if _, err := archive.Write(data); err != nil {
			return err
		}
	}
	return errors.Join(archive.Close(), os.WriteFile(path, buffer.Bytes(), 0o644))
}
