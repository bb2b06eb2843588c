package store

import "time"

const (
	// A read from the page cache takes about a microsecond, and one from a disk at least slowReadTime.
	slowReadTime = 20 * time.Microsecond
	// An interrupt also makes a read slow, so the disk counts as busy from minSlowReads that are one in maxReadsPerSlowRead.
	minSlowReads, maxReadsPerSlowRead = 2, 64
	// maxStartedReads is the queue depth that one caller of RunReads reaches.
	maxStartedReads = 128
)

// RunReads calls read for each index below count, in order, until one fails. Once reads wait for the disk, startRead precedes
// each by up to maxStartedReads, so one thread keeps the disk's queue full. Cached reads cost no extra system call.
func RunReads(count int, startRead func(index int), read func(index int) error) error {
	isSlow, slowCount, startedCount, startTime, elapsed := false, 0, 0, time.Now(), time.Duration(0)
	for index := range count {
		for startedCount = max(startedCount, index); isSlow && startedCount < min(count, index+maxStartedReads); startedCount++ {
			startRead(startedCount)
		}
		if err := read(index); err != nil {
			return err
		}
		if !isSlow {
			previous := elapsed
			if elapsed = time.Since(startTime); elapsed-previous >= slowReadTime {
				slowCount++
				isSlow = slowCount >= minSlowReads && slowCount*maxReadsPerSlowRead > index
			}
		}
	}
	return nil
}
