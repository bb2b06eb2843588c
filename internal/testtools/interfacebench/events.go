package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
)

const liveSampleCount = 30

// A stream is read up to the first line that contains expected.
var eventOperations = []operation{
	{"event stream, first event, random firm and height", "/v1/firms/{other_firm}/feed?from_height={height}", "event: "},
	{"event stream, firm 30, all history", "/v1/firms/30/feed", "event: " + client.EventCheckpoint},
	{"event stream of the busiest firm, all history", "/v1/firms/0/feed", "event: " + client.EventCheckpoint},
}

type eventStream struct {
	io.Closer
	scanner   *bufio.Scanner
	byteCount int
}

func openEventStream(ctx context.Context, httpClient *http.Client, url string) (*eventStream, error) {
	body, err := openURL(ctx, httpClient, url, client.MediaTypeEvents)
	return &eventStream{Closer: body, scanner: bufio.NewScanner(body)}, err
}

func (s *eventStream) readUntil(text string) error {
	for expected := []byte(text); s.scanner.Scan(); {
		if s.byteCount += len(s.scanner.Bytes()) + 1; bytes.Contains(s.scanner.Bytes(), expected) {
			return nil
		}
	}
	return fmt.Errorf("the event stream ended before %q: %w", text, cmp.Or(s.scanner.Err(), io.EOF))
}

func (m *measurement) timeEventStreams(ctx context.Context, httpClient *http.Client) error {
	baseURL := m.manifest.Validators[0].APIURL
	err := m.timeOperations(ctx, eventOperations, func(path, expected string) (int, error) {
		stream, err := openEventStream(ctx, httpClient, baseURL+path)
		if err != nil {
			return 0, err
		}
		defer stream.Close()
		err = stream.readUntil(expected)
		return stream.byteCount, err
	})
	const name = "event stream, live: the payee's event after the payer's outcome"
	if err != nil || !strings.Contains(name, m.nameFilter) {
		return err
	}
	status, err := m.ledger.GetStatus(ctx)
	if err != nil {
		return err
	}
	transfer := deriveTransfer(0)
	stream, err := openEventStream(ctx, httpClient, fmt.Sprintf("%s/v1/firms/%d/feed?from_height=%d", baseURL, transfer.Credit.Firm(), status.Height))
	if err != nil {
		return err
	}
	defer stream.Close()
	var delays []time.Duration
	for range liveSampleCount {
		transfer.ID = client.NewTransferID()
		var eventTime time.Time
		received := make(chan error, 1)
		go func() {
			err := stream.readUntil(transfer.ID.String())
			eventTime = time.Now()
			received <- err
		}()
		output, err := m.submitTransfer(ctx, httpClient, transfer)
		outcomeTime := time.Now()
		if err := checkOutput(name, output, err, "settled at"); err != nil {
			return err
		}
		if err := <-received; err != nil {
			return err
		}
		delays = append(delays, eventTime.Sub(outcomeTime))
	}
	printRow(name, delays, []int{0})
	return nil
}
