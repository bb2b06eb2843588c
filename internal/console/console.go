// Package console embeds the files of the read-only console page. They hold no ledger data: the page
// reads it from the API, under the API's access rules.
package console

import (
	"embed"
	"net/http"
	"path"
)

// Path is the URL path of the page, and the prefix of its other files.
const Path = "/console/"

// contentSecurityPolicy allows only the validator's own files and API, and no conversion of a string to markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var files embed.FS

// ServeFile answers a request for a URL under Path.
func ServeFile(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	http.ServeFileFS(writer, request, files, path.Join("static", path.Clean("/"+request.URL.Path[len(Path):])))
}
