package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedOutputDropsWholeLinesAndKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, excessCount = 1024, 7
		const keptCount = maxQueuedBytes / lineBytes
		formatLine := func(index int) string { return fmt.Sprintf("%0*d\n", lineBytes-1, index) }
		reader, output := io.Pipe()
		writer := New(output)
		for index := range keptCount + excessCount {
			fmt.Fprint(writer, formatLine(index))
		}
		if count := writer.CountDroppedLines(); count != excessCount {
			t.Errorf("%d lines are counted as dropped, expected %d", count, excessCount)
		}
		startTime := time.Now()
		writer.Flush()
		if elapsed := time.Since(startTime); elapsed != flushTimeout {
			t.Errorf("Flush took %s with a blocked output, expected %s", elapsed, flushTimeout)
		}

		lines := bufio.NewReader(reader)
		requireLine := func(expected string) {
			if line, err := lines.ReadString('\n'); line != expected {
				t.Fatalf("the line is %q with error %v, expected %q", line, err, expected)
			}
		}
		for index := range keptCount {
			requireLine(formatLine(index))
		}
		writer.Flush()
		fmt.Fprintln(writer, "later")
		requireLine("later\n")
	})
}

func TestLineThatTheOutputRefusesIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		reader.Close()
		writer := New(output)
		fmt.Fprintln(writer, "line")
		writer.Flush()
		if count := writer.CountDroppedLines(); count != 1 {
			t.Errorf("%d lines are counted as dropped, expected 1", count)
		}
	})
}
