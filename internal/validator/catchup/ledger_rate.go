package catchup

import "github.com/dovetail-clearing/dovetail/protocol"

// ledgerRateMeter measures the bytes of the applied blocks for each second of their timestamps.
type ledgerRateMeter struct {
	lastHeight    uint64
	lastTimestamp protocol.Time
	// byteSum and millisecondSum decay by an eighth for each block.
	byteSum, millisecondSum float64
}

func (m *ledgerRateMeter) recordBlock(header *protocol.Header, byteCount int) {
	if m.lastHeight > 0 && header.Height == m.lastHeight+1 {
		m.byteSum += float64(byteCount) - m.byteSum/8
		m.millisecondSum += float64(header.Timestamp-m.lastTimestamp) - m.millisecondSum/8
	}
	m.lastHeight, m.lastTimestamp = header.Height, header.Timestamp
}

// getBytesPerSecond returns 0 until two consecutive blocks were recorded.
func (m *ledgerRateMeter) getBytesPerSecond() float64 {
	if m.millisecondSum == 0 {
		return 0
	}
	return 1000 * m.byteSum / m.millisecondSum
}
