package mempool

import (
	"os"
	"time"
)

// ingressBatchWait makes every validator batch its own submissions and cut after the duration in
// DOVETAIL_INGRESS_BATCHING. That saves the forwarding hop, and costs bytes, packets and manifest
// entries. It is off by default and exists for the comparison in journal/batchers.md.
var ingressBatchWait, _ = time.ParseDuration(os.Getenv("DOVETAIL_INGRESS_BATCHING"))
