package api

import (
	"fmt"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
)

func TestIDConflictNeverShowsHeightBelowHeadOrMinHeight(t *testing.T) {
	f := newFixture(t)
	transfer := f.newTransfer(1)
	original := f.sign(farExpiry, transfer)
	f.commitBlock(original)
	f.commitBlock()
	f.commitBlock()
	transfer.Amount++
	for minHeight, expectedHeight := range []uint64{3, 3, 3, 3, 0} {
		response := f.post(fmt.Sprint("?min_height=", minHeight), original, f.sign(farExpiry, transfer))
		outcome := decodeReply[client.SubmitResponse](f, response).Results[1]
		expectEqual(t, "code", outcome.Code, client.CodeIDConflict)
		expectEqual(t, fmt.Sprint("height with min_height ", minHeight), outcome.Height, expectedHeight)
	}
}
