package catchup

const (
	minConcurrency     = 4
	initialConcurrency = 32
	maxConcurrency     = 256
	// The limit changes once for each lossSampleChunks chunks.
	lossSampleChunks = 512
	// congestedLossPercent is well above the loss of a healthy path, which must not reduce the rate.
	congestedLossPercent = 12
	concurrencyIncrease  = 4
)

// congestionWindow limits the Syncer's concurrent fetches. It doubles with each window of downloads until
// the first congestion, then increases additively and decreases multiplicatively. Only successful downloads
// count, so dead peers do not shrink it.
type congestionWindow struct {
	limit                 int
	hasSeenCongestion     bool
	chunkCount, lostCount int
	// staleCount counts the downloads that started before the last decrease.
	staleCount int
}

func (w *congestionWindow) recordDownload(chunkCount, lostCount int) {
	if w.staleCount > 0 {
		w.staleCount--
		return
	}
	if !w.hasSeenCongestion && lostCount == 0 {
		w.limit = min(w.limit+1, maxConcurrency)
	}
	w.chunkCount += chunkCount
	w.lostCount += lostCount
	if w.chunkCount < lossSampleChunks {
		return
	}
	if 100*w.lostCount > congestedLossPercent*w.chunkCount {
		w.hasSeenCongestion, w.staleCount = true, w.limit
		w.limit = max(w.limit*2/3, minConcurrency)
	} else {
		w.limit = min(w.limit+concurrencyIncrease, maxConcurrency)
	}
	w.chunkCount, w.lostCount = 0, 0
}
