package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
)

const stopGracePeriod = 5 * time.Second

// newPlaceholders replaces each {name} with its value.
func newPlaceholders(values map[string]any) *strings.Replacer {
	var pairs []string
	for name, value := range values {
		pairs = append(pairs, "{"+name+"}", fmt.Sprint(value))
	}
	return strings.NewReplacer(pairs...)
}

// checkOutput fails if the operation name ended with err, or if its output lacks expected.
func checkOutput(name string, output []byte, err error, expected string) error {
	if err != nil {
		return fmt.Errorf("%s: %w: %.300s", name, err, output)
	}
	if !bytes.Contains(output, []byte(expected)) {
		return fmt.Errorf("%s: the output lacks %q: %.300s", name, expected, output)
	}
	return nil
}

// waitUntil polls more often than Cluster.WaitUntilReady, whose interval would hide the start-up time.
func waitUntil(ctx context.Context, process *cluster.Process, isMet func() bool) error {
	for !isMet() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-process.Exited:
			return fmt.Errorf("the process exited: %s", process.ReadLogTail(3))
		case <-time.After(2 * time.Millisecond):
		}
	}
	return nil
}

func waitForResponse(ctx context.Context, process *cluster.Process, httpClient *http.Client, url string) error {
	return waitUntil(ctx, process, func() bool {
		_, err := readURL(ctx, httpClient, url)
		return err == nil
	})
}

func openURL(ctx context.Context, httpClient *http.Client, url, mediaType string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", mediaType)
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("%s: status is %s, expected 200", url, response.Status)
	}
	return response.Body, nil
}

func readURL(ctx context.Context, httpClient *http.Client, url string) ([]byte, error) {
	body, err := openURL(ctx, httpClient, url, "*/*")
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func printHeader() {
	fmt.Println("| Operation | Samples | Median ms | Maximum ms | Median bytes |\n| --- | --- | --- | --- | --- |")
}

func printRow(name string, durations []time.Duration, byteCounts []int) {
	slices.Sort(durations)
	slices.Sort(byteCounts)
	fmt.Printf("| %s | %d | %.2f | %.2f | %d |\n", name, len(durations),
		durations[len(durations)/2].Seconds()*1000, slices.Max(durations).Seconds()*1000, byteCounts[len(byteCounts)/2])
}
