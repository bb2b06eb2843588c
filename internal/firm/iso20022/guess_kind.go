package iso20022

import "bytes"

// ResemblesStatusRequest reports, without parsing data, whether the first namespace of a pacs message in it is that of a status request.
// A comment or an unused declaration can make that differ from the result of Parse.
func ResemblesStatusRequest(data []byte) bool {
	index := bytes.Index(data, []byte(namespacePrefix+"pacs."))
	return index >= 0 && bytes.HasPrefix(data[index+len(namespacePrefix):], []byte(KindStatusRequest))
}
