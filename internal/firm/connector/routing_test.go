package connector

import (
	"reflect"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/routing"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestRoutingTableAsASpreadsheetSavesIt(t *testing.T) {
	saved := "\ufeff" + strings.NewReplacer("type,", "Type;", ",", "; ", "\n", "\r\n", "BBBBUS33,", "bbbbus33xxx;").Replace(testRoutingTable) + ";;;\r\n"
	if clean, other := require.Value(routing.Parse([]byte(testRoutingTable))), require.Value(routing.Parse([]byte(saved))); !reflect.DeepEqual(clean.Accounts, other.Accounts) {
		t.Errorf("the tables differ: %v and %v", clean.Accounts, other.Accounts)
	}
}

func TestInvalidRoutingTableNamesItsLine(t *testing.T) {
	for row, expected := range map[string]string{
		"routing_number,11104238,USD,F0-0": "leading zero", "bic,AAAAUS33XXX,USD,F0-9": "an earlier line", "bic,AAAA,USD,F0-0": "form",
		"swift,AAAAUS33,USD,F0-0": "type", "bic,ZZZZUS33,US,F0-0": "currency", "bic,ZZZZUS33,USD,0": "account ID", "bic,ZZZZUS33": "number of fields",
	} {
		if _, err := routing.Parse([]byte(testRoutingTable + row)); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "line 13") {
			t.Errorf("row %q gives %v, expected line 13 and %q", row, err, expected)
		}
	}
}

func TestRoutingTableThatMayEndInsideAnAccountIsRefused(t *testing.T) {
	for account, isAmbiguous := range map[string]bool{
		"F1-20": true, " f1-2": true, "F1-205\n": false, "F1-205\r": false, `"F1-205"`: false, "F1-0": true, "F1-205\n,,,": false,
	} {
		_, err := routing.Parse([]byte(testRoutingTable + "bic,ZZZZUS33,USD," + account))
		if isAmbiguous != (err != nil) || isAmbiguous && !strings.Contains(err.Error(), "line 13: the file ends without a line break") {
			t.Errorf("a table that ends with %q gives error %v, expected an ambiguity: %t", account, err, isAmbiguous)
		}
	}
}
