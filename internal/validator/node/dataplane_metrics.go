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
		"sent": statistics.SentBatches, "resent": statistics.ResentBatches, "decoded": statistics.DecodedBatches, "abandoned": statistics.AbandonedBatches,
		"invalid": statistics.InvalidBatches, "fetched": statistics.FetchedBatches, "evicted": statistics.EvictedBatches,
	} {
		sink.addCounter("mempool_batches", "Batches, by event.", count, "event", event)
	}
	sink.addCounter("shard_repair_requests", "Requests sent for missing shards.", statistics.RepairRequests)
	sink.addCounter("invalid_shards", "Shards that failed verification.", statistics.InvalidShards)
	sink.addGauge("shard_delivery_ratio", "Share of shards that arrive without repair.", statistics.DeliveryRatio)

	sink.addGauge("sites", "Sites of all validators, including those of one.", float64(statistics.SiteCount))
	sink.addGauge("site_siblings", "Other validators of this firm that announce this validator's site.", float64(statistics.SiblingCount))
	sink.addGauge("site_suspects", "Validators of this firm through which this one accepts no shards.", float64(len(statistics.Suspects)))
	sink.addCounter("site_passed_shards", "Shards that this validator passed on to its siblings.", statistics.PassedShards)
	sink.addCounter("site_suspect_lists", "Broadcasts of this validator's suspects.", statistics.SuspectLists)

	sink.addFlag("dataplane_batcher", "1 if the other validators forward transactions to this one.", statistics.IsBatcher)
	sink.addGauge("dataplane_spread_seconds", "Time from a broadcast's first to its last shard.", statistics.Spread.Seconds())
	sink.addGauge("dataplane_load_bytes_per_second", "Shard bytes of all broadcasts.", statistics.Load)
	sink.addGauge("dataplane_capacity_bytes_per_second", "Shard bytes that a quorum is estimated to take.", statistics.Capacity)
	sink.addGauge("dataplane_share_bytes_per_second", "This validator's share of the capacity.", statistics.OwnRate)

	sink.addGauge("dataplane_window_bytes", "Shard bytes that this validator may have in flight.", float64(statistics.WindowBytes))
	sink.addGauge("dataplane_flight_bytes", "Shard bytes that it has broadcast and no quorum has acknowledged.", float64(statistics.FlightBytes))
	sink.addGauge("dataplane_quorum_delay_seconds", "Time from its latest acknowledged broadcast to the quorum.", statistics.QuorumDelay.Seconds())
	sink.addGauge("dataplane_base_delay_seconds", "Quorum delay without queueing.", statistics.BaseDelay.Seconds())
	sink.addFlag("dataplane_congested", "1 if some validator has more to send than its share carries.", statistics.HasBacklog)

	for stage, byteCount := range map[string]int{
		"window": statistics.QueuedBytes, "validation": statistics.ValidationBytes,
		"availability": statistics.UnlistedBytes, "block": statistics.HeldBytes - statistics.UnlistedBytes,
	} {
		sink.addGauge("dataplane_waiting_bytes", "Bytes of transactions, by what they wait for.", float64(byteCount), "for", stage)
	}
	sink.addFlag("dataplane_refusing", "1 if this validator refuses the submissions of some firm.", statistics.IsRefusing)
	sink.addCounter("dataplane_refused_forwards", "Forwarded transactions of a validator that was over its rate.", statistics.RefusedForwards)
	sink.addCounter("dataplane_refused_shards", "Shards of a validator that was over a limit.", statistics.RefusedShards)
	sink.addCounter("dataplane_shed_shards", "Shards of a validator whose earlier batches waited too long for a worker here.", statistics.ShedShards)
	sink.addCounter("dataplane_dropped_messages", "Received messages that found the queue of the data plane full.", statistics.DroppedMessages)
	sink.addCounter("dataplane_reassigned_shards", "Shards sent again through another relay.", statistics.ReassignedShards)
	sink.addFlag("dataplane_unsubscribed", "1 if this validator is far behind, and has asked for no shards.", statistics.IsUnsubscribed)
}
