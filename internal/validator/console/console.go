// Package console embeds the files of the read-only console page. They hold no ledger data: the page
// reads it from the API, under the API's access rules.
package console

import (
	"embed"
	"encoding/json"
	"net/http"
	"path"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Path is the URL path of the page, and the prefix of its other files.
const Path = "/console/"

// contentSecurityPolicy allows only the validator's own files and API, and no conversion of a string to markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var files embed.FS

// encodeExponents returns the decimal places of each known currency, as a JSON object.
var encodeExponents = sync.OnceValue(func() []byte {
	const letterCount = 26
	exponents := make(map[string]int)
	for number := range letterCount * letterCount * letterCount {
		code := protocol.Currency{'A' + byte(number/letterCount/letterCount), 'A' + byte(number/letterCount%letterCount), 'A' + byte(number%letterCount)}
		if exponent, isKnown := money.GetExponent(code); isKnown {
			exponents[code.String()] = exponent
		}
	}
	encoded, _ := json.Marshal(exponents) // a map of strings to integers always encodes
	return encoded
})

// ServeFile answers a request for a URL under Path.
func ServeFile(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	if request.URL.Path == Path+"currencies.json" {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(encodeExponents()) // the client is gone
		return
	}
	http.ServeFileFS(writer, request, files, path.Join("static", path.Clean("/"+request.URL.Path[len(Path):])))
}
