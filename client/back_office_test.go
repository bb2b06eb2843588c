package client

import (
	"math"
	"testing"
)

func FuzzTotal(f *testing.F) {
	text := Total{}.Add(math.MaxInt64).Add(math.MaxInt64).String()
	if text != "18446744073709551614" {
		f.Fatalf("twice the highest amount is %s", text)
	}
	f.Add([]byte(text))
	f.Fuzz(func(t *testing.T, text []byte) {
		var total, again Total
		if total.UnmarshalText(text) != nil {
			return
		}
		if err := again.UnmarshalText([]byte(total.String())); err != nil || again.Int().Cmp(total.Int()) != 0 {
			t.Errorf("%q changed in a round trip: %v", text, err)
		}
	})
}
