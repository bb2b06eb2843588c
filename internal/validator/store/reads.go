package store

import "time"

const (
	// A read from the page cache takes about a microsecond, and one from a disk at least slowReadTime.
	slowReadTime = 20 * time.Microsecond
	// maxStartedReads is the queue depth that one caller of RunReads reaches.
	maxStartedReads = 128
)

// RunReads calls read for each index below count, in order, until one fails. Once a read has waited for the disk, startRead precedes
// each by up to maxStartedReads, so one thread keeps the disk's queue full. Cached reads cost no extra system call.
func RunReads(count int, startRead func(index int), read func(index int) error) error {
	isSlow, startedCount, startTime, elapsed := false, 0, time.Now(), time.Duration(0)
	for index := range count {
		for startedCount = max(startedCount, index); isSlow && startedCount < min(count, index+maxStartedReads); startedCount++ {
			startRead(startedCount)
		}
		if err := read(index); err != nil {
			return err
		}
		if !isSlow {
			previous := elapsed
			elapsed = time.Since(startTime)
			isSlow = elapsed-previous >= slowReadTime
		}
	}
	return nil
}
