package node

func (c stateCollector) collectDataPlane(sink metricSink) {
	statistics := c.node.pool.GetStatistics()
	for event, count := range map[string]uint64{
		"accepted": statistics.AcceptedTransactions, "refused": statistics.RefusedTransactions,
		"forwarded": statistics.ForwardedTransactions, "retried": statistics.RetriedTransactions,
	} {
		sink.addCounter("mempool_transactions", "Transactions submitted here, by event.", count, "event", event)
	}
	for event, count := range map[string]uint64{
		"sent": statistics.SentBatches, "decoded": statistics.DecodedBatches, "abandoned": statistics.AbandonedBatches,
		"invalid": statistics.InvalidBatches, "fetched": statistics.FetchedBatches, "evicted": statistics.EvictedBatches,
	} {
		sink.addCounter("mempool_batches", "Batches, by event.", count, "event", event)
	}
	sink.addCounter("shard_repair_requests", "Requests sent for missing shards.", statistics.RepairRequests)
	sink.addCounter("invalid_shards", "Shards that failed verification.", statistics.InvalidShards)
	sink.addGauge("shard_delivery_ratio", "Share of shards that arrive without repair.", statistics.DeliveryRatio)

	sink.addFlag("dataplane_batcher", "1 if this validator has revealed itself as a batcher.", statistics.IsBatcher)
	sink.addCounter("dataplane_revealed_tickets", "Terms in which this validator revealed its ticket.", statistics.RevealedTickets)
	sink.addCounter("dataplane_stalled_batchers", "Batchers that this validator left because they held transactions back.", statistics.StalledBatchers)
	sink.addGauge("dataplane_lanes", "Batchers among which transactions are divided.", float64(statistics.LaneCount))
	sink.addGauge("dataplane_load_bytes_per_second", "Payload of all broadcasts.", statistics.Load)
	sink.addGauge("dataplane_spread_seconds", "Time from a broadcast's first to its last shard.", statistics.Spread.Seconds())

	sink.addGauge("dataplane_window_bytes", "Bytes that this validator may have in flight as a batcher.", float64(statistics.WindowBytes))
	sink.addGauge("dataplane_flight_bytes", "Bytes that it has broadcast and no quorum has acknowledged.", float64(statistics.FlightBytes))
	sink.addGauge("dataplane_quorum_delay_seconds", "Time from its latest acknowledged broadcast to the quorum.", statistics.QuorumDelay.Seconds())
	sink.addGauge("dataplane_base_delay_seconds", "Quorum delay without queueing.", statistics.BaseDelay.Seconds())
	sink.addFlag("dataplane_congested", "1 if a batcher has lately measured a queue.", statistics.IsCongested)

	sink.addGauge("dataplane_credit_bytes", "Bytes that this validator may have forwarded and not seen in a batch.", float64(statistics.CreditBytes))
	for stage, byteCount := range map[string]int{
		"credit": statistics.WaitingBytes, "batch": statistics.ForwardedBytes, "window": statistics.QueuedBytes,
		"validation": statistics.ValidationBytes, "block": statistics.HeldBytes,
	} {
		sink.addGauge("dataplane_waiting_bytes", "Bytes of transactions, by what they wait for.", float64(byteCount), "for", stage)
	}
	sink.addFlag("dataplane_refusing", "1 if this validator refuses the submissions of some firm.", statistics.IsRefusing)
	sink.addCounter("dataplane_refused_forwards", "Forwards that found the batcher's queue full.", statistics.RefusedForwards)
	sink.addCounter("dataplane_refused_shards", "Shards of a validator that was over its share.", statistics.RefusedShards)

	sink.addCounter("dataplane_retried_bytes", "Bytes charged to the retry budget.", statistics.RetriedBytes)
	sink.addCounter("dataplane_deferred_retries", "Retransmissions that found the retry budget empty.", statistics.DeferredRetries)
	sink.addCounter("dataplane_reassigned_shards", "Shards sent again through another relay.", statistics.ReassignedShards)
	sink.addFlag("dataplane_unsubscribed", "1 if this validator lags, and has asked for no shards.", statistics.IsLagging)
}
