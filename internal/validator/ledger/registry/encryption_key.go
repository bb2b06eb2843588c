package registry

import (
	"crypto/ecdh"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func (d *draft) setEncryptionKey(action *protocol.Action) protocol.Result {
	if !isValidEncryptionKey(action.EncryptionKey) {
		return protocol.ResultInvalidKey
	}
	d.registry.Firms[d.Signer].EncryptionKey = action.EncryptionKey
	return protocol.ResultSettled
}

// isValidEncryptionKey reports whether HPKE can encrypt to key. X25519 clamps every scalar to a multiple of the
// cofactor, so the exchange fails for a point of small order, whichever scalar it uses.
func isValidEncryptionKey(key protocol.PublicKey) bool {
	// Both constructors accept any 32 bytes.
	scalar, _ := ecdh.X25519().NewPrivateKey(make([]byte, len(key)))
	point, _ := ecdh.X25519().NewPublicKey(key[:])
	_, err := scalar.ECDH(point)
	return err == nil
}
