package strictjson

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

type document struct {
	FormatVersion int `json:"format_version"`
	Entries       []struct {
		Stake int `json:"stake"`
	} `json:"entries"`
}

const validDocument = `{"format_version":1,"entries":[{"stake":7}]}`

func TestAmbiguousNamesAreRejected(t *testing.T) {
	for replacement, expected := range map[string]string{
		`"stake":9,"stake"`:      `repeated field "stake" at "/entries/0/stake"`,
		`"st\u0061ke":9,"stake"`: `repeated field "stake"`,
		`"stake":9,"Stake"`:      `unknown field "Stake" at "/entries/0/Stake"`,
		`"sta\u212ae"`:           "unknown field", // the Kelvin sign, which folds to k
		`"note":0,"stake"`:       `unknown field "note"`,
		"\"\xff\":0,\"stake\"":   "invalid UTF-8",
	} {
		data := strings.Replace(validDocument, `"stake"`, replacement, 1)
		if err := UnmarshalFile("document", 1, []byte(data), new(document)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", data, err, expected)
		}
	}
	if Unmarshal([]byte(validDocument+validDocument), new(document)) == nil {
		t.Error("two values were accepted, expected an error")
	}
}

func TestVersionIsCheckedBeforeNames(t *testing.T) {
	err := UnmarshalFile("document", 1, []byte(`{"added":0,"format_version":2}`), new(document))
	if _, isVersionError := errors.AsType[*codec.VersionError](err); !isVersionError {
		t.Errorf("error is %v, expected a version error", err)
	}
}

func TestResponseReadsOnlyExactNames(t *testing.T) {
	var value document
	if err := UnmarshalResponse([]byte(`{"format_version":1,"FORMAT_VERSION":2,"added":0}`), &value); err != nil || value.FormatVersion != 1 {
		t.Errorf("version is %d with error %v, expected 1", value.FormatVersion, err)
	}
}

func FuzzAcceptedInputHasOneReading(f *testing.F) {
	f.Add([]byte(validDocument))
	f.Fuzz(func(t *testing.T, data []byte) {
		var strict, lenient document
		if Unmarshal(data, &strict) == nil && (json.Unmarshal(data, &lenient) != nil || !reflect.DeepEqual(strict, lenient)) {
			t.Errorf("%q decodes to %+v, but encoding/json gives %+v", data, strict, lenient)
		}
	})
}
