package customerdata

import "github.com/dovetail-clearing/dovetail/internal/firm/iso20022"

// EncodeRemittance returns the plaintext of an envelope that has only remittance text, which must not be empty.
func EncodeRemittance(text string) []byte { return EncodeDetails(&iso20022.Details{Remittance: text}) }

// DecodeRemittance returns the remittance text in the plaintext of any envelope.
func DecodeRemittance(plaintext []byte) (string, error) {
	decoded, err := DecodeContent(plaintext)
	if err != nil {
		return "", err
	}
	return decoded.Details.Remittance, nil
}
