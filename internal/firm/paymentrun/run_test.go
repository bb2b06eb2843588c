package paymentrun

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRowThatWasPaidBeforeItsDateIsAnotherPayment(t *testing.T) {
	dueTime := time.Date(2027, time.February, 28, 0, 0, 0, 0, time.UTC)
	const text = "id,from,to,currency,amount_minor,payment_date\n6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa,F0-1,F1-1,USD,1,2027-02-28\n"
	file := require.Value(paymentcsv.Read(strings.NewReader(text), paymentcsv.Options{Now: dueTime}))
	for offset, isRefused := range map[time.Duration]bool{-28 * 24 * time.Hour: true, -7 * time.Hour: true, -time.Minute: false, time.Hour: false} {
		paid := &entry{transfer: &file.Rows[0].Transfer, result: protocol.ResultSettled, timestamp: protocol.Time(dueTime.Add(offset).UnixMilli())}
		run := &Run{file: file, slots: []slot{{last: paid}}}
		if err := run.checkDates(); (err != nil) != isRefused {
			t.Errorf("a payment %s from the date has error %v, expected a refusal: %t", offset, err, isRefused)
		}
	}
}

func TestRecordAndItsNewDirectoriesAreSynced(t *testing.T) {
	var synced []string
	original := syncDirectory
	defer func() { syncDirectory = original }()
	syncDirectory = func(path string) error {
		synced = append(synced, path)
		return original(path)
	}
	root := t.TempDir()
	run := &Run{options: Options{RecordDirectory: filepath.Join(root, "a", "b")}}
	require.NoError(t, run.writeRunState(runState{}))
	if expected := []string{root, filepath.Join(root, "a"), run.options.RecordDirectory}; !slices.Equal(synced, expected) {
		t.Errorf("the synced directories are %q, expected %q", synced, expected)
	}
}
