package main

import "testing"

func TestSettledReservationIsShownAndProvedByItsEnding(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	id := f.createEntry("reservation create --until 1h" + testPaymentFlags)
	writeReceipt := "transfer receipt --firm 0 " + id + " --out DIR/"
	f.expect(writeReceipt+"open.json", 0, "reserved", "--ending")
	f.expect("reservation post --firm 0 --amount 2 "+id, 0)
	f.expect("transfer get --firm 0 "+id, 0, "ending     settled for 0.02 USD")
	f.expect("transfer get --json --firm 0 "+id, 0, `"status":"reserved"`, `"ending":{`, `"amount":"2"`)
	f.expect(writeReceipt+"settled.json", 0, "settled")
	f.expect("verify receipt DIR/settled.json", 0)
	f.expect(writeReceipt+"entry.json --ending=false", 0, "reserved")
}
