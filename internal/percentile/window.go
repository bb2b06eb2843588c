// Package percentile computes percentiles of the latest samples of a series.
package percentile

import (
	"cmp"
	"slices"
)

// Window keeps the latest samples. Its percentiles from 1/3 to 2/3 resist 1/3 of faulty samples.
type Window[T cmp.Ordered] struct {
	// samples is a ring buffer, and oldestIndex its start once it is full.
	samples, sorted       []T
	capacity, oldestIndex int
}

// NewWindow returns an empty Window of a positive capacity.
func NewWindow[T cmp.Ordered](capacity int) Window[T] { return Window[T]{capacity: capacity} }

// Add adds sample, and evicts the oldest one from a full Window.
func (w *Window[T]) Add(sample T) {
	if len(w.samples) < w.capacity {
		w.samples = append(w.samples, sample)
	} else {
		index, _ := slices.BinarySearch(w.sorted, w.samples[w.oldestIndex])
		w.sorted = slices.Delete(w.sorted, index, index+1)
		w.samples[w.oldestIndex] = sample
		w.oldestIndex = (w.oldestIndex + 1) % w.capacity
	}
	index, _ := slices.BinarySearch(w.sorted, sample)
	w.sorted = slices.Insert(w.sorted, index, sample)
}

// Len returns the number of samples.
func (w *Window[T]) Len() int { return len(w.sorted) }

// Get returns the sample at percent, from 0 to 99, of the sorted samples. The Window must not be empty.
func (w *Window[T]) Get(percent int) T { return w.sorted[len(w.sorted)*percent/100] }
