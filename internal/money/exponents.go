package money

import (
	"strings"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// currenciesByExponent has the minor units of ISO 4217, of the codes that it withdrew since 2015, and of the offshore
// renminbi. The ledger counts minor units forever, so a code may be added here, but never removed or moved.
var currenciesByExponent = map[int]string{
	0: "BIF BYR CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF",
	2: `AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BMD BND BOB BOV BRL BSD BTN BWP BYN BZD CAD CDF CHE CHF CHW CNH CNY COP COU CRC
		CUC CUP CVE CZK DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GTQ GYD HKD HNL HRK HTG HUF IDR ILS INR IRR JMD KES KGS KHR KPW
		KYD KZT LAK LBP LKR LRD LSL MAD MDL MGA MKD MMK MNT MOP MRO MRU MUR MVR MWK MXN MXV MYR MZN NAD NGN NIO NOK NPR NZD PAB PEN PGK PHP PKR
		PLN QAR RON RSD RUB SAR SBD SCR SDG SEK SGD SHP SLE SLL SOS SRD SSP STD STN SVC SYP SZL THB TJS TMT TOP TRY TTD TWD TZS UAH USD USN UYU
		UZS VED VEF VES WST XAD XCD XCG YER ZAR ZMW ZWG ZWL`,
	3: "BHD IQD JOD KWD LYD OMR TND",
	4: "CLF UYW",
}

var exponents = func() map[protocol.Currency]int {
	exponents := make(map[protocol.Currency]int)
	for exponent, codes := range currenciesByExponent {
		for code := range strings.FieldsSeq(codes) {
			exponents[protocol.Currency([]byte(code))] = exponent
		}
	}
	return exponents
}()

// GetExponent returns the number of decimal places of a currency's minor unit.
func GetExponent(unit protocol.Currency) (exponent int, isKnown bool) {
	exponent, isKnown = exponents[unit]
	return exponent, isKnown
}
