package envelope

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var network = protocol.Network{1}

func deriveKey(seed byte) *ecdh.PrivateKey {
	return require.Value(ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{seed}, 32)))
}

func newOpener(seed byte) *Opener {
	return NewOpener(network, []*ecdh.PrivateKey{deriveKey(9), deriveKey(seed)})
}

// sealTransfer encrypts to the keys 1 and 2.
func sealTransfer(plaintext string) protocol.Transfer {
	sealer := require.Value(NewSealer(network, protocol.PublicKey(deriveKey(1).PublicKey().Bytes()), protocol.PublicKey(deriveKey(2).PublicKey().Bytes())))
	transfer := protocol.Transfer{ID: protocol.TransferID{1}, Debit: 1, Credit: 2, Amount: 3}
	transfer.Reference = sealer.Seal(transfer, []byte(plaintext))
	return transfer
}

func TestOnlyTheTwoFirmsOpenAnEnvelope(t *testing.T) {
	transfer := sealTransfer("text")
	for _, seed := range []byte{1, 2} {
		if plaintext, err := newOpener(seed).Open(transfer); string(plaintext) != "text" || len(transfer.Reference) != Overhead+len(plaintext) {
			t.Errorf("key %d opens %q from %d bytes, with error %v", seed, plaintext, len(transfer.Reference), err)
		}
	}
	if _, err := newOpener(3).Open(transfer); !errors.Is(err, ErrUnknownKey) {
		t.Errorf("a third key gets %v, expected ErrUnknownKey", err)
	}
	if _, err := NewOpener(protocol.Network{2}, []*ecdh.PrivateKey{deriveKey(1)}).Open(transfer); err == nil {
		t.Error("the envelope opens on another network")
	}
}

func TestEnvelopeOpensOnlyUnchangedAndInItsTransfer(t *testing.T) {
	original, opener := sealTransfer("text"), newOpener(2)
	changed := []protocol.Transfer{original, original, original, original, original}
	changed[0].ID[0]++
	changed[1].Debit++
	changed[2].Credit++
	changed[3].Currency[0]++
	changed[4].Amount++
	for index := range original.Reference {
		transfer := original
		transfer.Reference = bytes.Clone(original.Reference)
		transfer.Reference[index] ^= 1
		changed = append(changed, transfer)
	}
	for index, transfer := range changed {
		if _, err := opener.Open(transfer); err == nil {
			t.Errorf("change %d opens", index)
		}
	}
}

func FuzzOpen(f *testing.F) {
	original, opener := sealTransfer("text"), newOpener(2)
	f.Add(original.Reference)
	f.Fuzz(func(t *testing.T, reference []byte) {
		transfer := original
		transfer.Reference = reference
		if plaintext, err := opener.Open(transfer); err == nil && string(plaintext) != "text" {
			t.Fatalf("a changed reference opens to %q", plaintext)
		}
	})
}

func BenchmarkSeal(b *testing.B) {
	key, plaintext := protocol.PublicKey(deriveKey(1).PublicKey().Bytes()), make([]byte, 300)
	b.Run("NewDataKey", func(b *testing.B) {
		for b.Loop() {
			require.Value(NewSealer(network, key, key)).Seal(protocol.Transfer{}, plaintext)
		}
	})
	b.Run("SharedDataKey", func(b *testing.B) {
		for sealer := require.Value(NewSealer(network, key, key)); b.Loop(); {
			sealer.Seal(protocol.Transfer{}, plaintext)
		}
	})
}
