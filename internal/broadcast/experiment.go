package broadcast

import (
	"os"
	"strconv"
)

// fixedSurplus replaces the adaptive parity with the fraction in DOVETAIL_PARITY_SURPLUS. At 0, a
// broadcast has one parity shard and relies on pull repair, which saves bytes and costs latency. It is
// off by default and exists for the comparison in journal/erasure-parity.md.
var fixedSurplus, errNoFixedSurplus = strconv.ParseFloat(os.Getenv("DOVETAIL_PARITY_SURPLUS"), 64)
