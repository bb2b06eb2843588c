package cluster

import (
	"os"
	"testing"
)

// BenchmarkReadConsumption is the lab's cost for one validator and sample.
func BenchmarkReadConsumption(b *testing.B) {
	for b.Loop() {
		readConsumption(os.Getpid())
	}
}
