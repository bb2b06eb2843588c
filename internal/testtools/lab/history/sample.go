package history

import "github.com/dovetail-clearing/dovetail/internal/testtools/lab/timing"

// Measure is a quantity that grows with time. Durations are in microseconds.
type Measure int

// The measures of a validator, and then from MeasureHostBusy on those of its host.
const (
	MeasureUser Measure = iota
	MeasureKernel
	// MeasureRunQueue is the time for which threads were runnable without a core.
	MeasureRunQueue
	MeasureDiskSync
	MeasureSaveAndCommit
	MeasureBatchWait
	MeasureExecute
	MeasureSentBytes
	MeasureReceivedBytes
	// MeasureQueueDrops counts the packets that a full queue of a bandwidth cap dropped.
	MeasureQueueDrops
	// MeasureHostBusy, without steal time, and MeasureHostSteal are means over the host's cores.
	MeasureHostBusy
	MeasureHostSteal
	MeasureHostLabCPU
	// MeasureHostSocketDrops counts the datagrams that a full receive buffer dropped.
	MeasureHostSocketDrops
	MeasureCount
)

// Measures has a value for each Measure.
type Measures [MeasureCount]int64

// Sample is the growth of the measures on one host from Start to End.
type Sample struct {
	Start, End Millis
	Host       Measures
	Validators []ValidatorSample
}

// ValidatorSample is one validator's part of a Sample.
type ValidatorSample struct {
	Validator int
	Measures  Measures
	Events    []timing.Event
}
