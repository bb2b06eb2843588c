package signers

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/pkcs11"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/testtools/softhsm"
)

func TestMisspelledURINeverBecomesAKeyFile(t *testing.T) {
	t.Chdir(t.TempDir())
	runFixture(t, func(f *fixture) {
		for _, prefix := range []string{" ", "\t", "\n", "\u00a0", "\ufeff"} {
			f.checkSignature(require.Value(Open(prefix + f.uri)))
			f.checkSignature(require.Value(Open(f.writeFile(prefix + f.uri))))
		}
		for _, location := range []string{`"` + f.uri + `"`, "key=" + f.uri, "pkcs#11" + f.uri[len("pkcs11"):], "'pkcs11:object=a'"} {
			_, err := Create(location)
			checkError(f.T, err, "does not start with pkcs11:")
		}
		if entries := require.Value(os.ReadDir(".")); len(entries) > 0 {
			f.Errorf("the working directory has %v, expected no file", entries)
		}
	})
}

func TestSilentTokenEndsEveryCall(t *testing.T) {
	runFixture(t, func(f *fixture) {
		resumed := make(chan struct{})
		f.library.beforeLogin = func() { <-resumed }
		defer time.AfterFunc(time.Hour, func() { close(resumed) }).Stop()
		_, openErr := Open(f.uri)
		_, readErr := ReadPublicKey(f.FormatURI("token=acme;type=public"))
		_, createErr := Create(f.FormatURI("token=acme;object=other"))
		for _, err := range []error{openErr, readErr, createErr} {
			checkError(f.T, err, "within")
		}
		time.Sleep(time.Hour)
		synctest.Wait()
	})
}

func TestLoginThatNeverReturnsBlocksNoOther(t *testing.T) {
	runFixture(t, func(f *fixture) {
		signer, resumed := require.Value(Open(f.uri)), make(chan struct{})
		require.NoError(f, f.library.Finalize())
		f.library.loginCount.Store(0)
		f.library.beforeLogin = func() {
			if f.library.loginCount.Load() == 1 {
				<-resumed
			}
		}
		f.checkSigningFailure(signer, "has not signed within 10s")
		for range 2 * maxSessionCount {
			f.checkSignature(signer)
		}
		close(resumed)
		synctest.Wait()
	})
}

func TestCrowdedTokenOnlyDelaysSignatures(t *testing.T) {
	runFixture(t, func(f *fixture) {
		// Another process holds the only session for a while.
		f.library.sessionLimit.Store(1)
		f.library.sessionCount.Store(1)
		time.AfterFunc(3*time.Second, func() { f.library.sessionCount.Add(-1) })
		signer := require.Value(Open(f.uri))
		f.library.alterSignature = func([]byte) { time.Sleep(50 * time.Millisecond) }
		for _, limit := range []int64{1, maxSessionCount} {
			f.library.sessionLimit.Store(limit)
			var group sync.WaitGroup
			for range 4 * maxSessionCount {
				group.Go(func() { f.checkSignature(signer) })
			}
			group.Wait()
		}
		for range 30 {
			time.Sleep(2 * time.Second)
			f.checkSignature(signer)
		}
		synctest.Wait()
		if count := f.library.sessionCount.Load(); count != 1 {
			f.Errorf("the signer holds %d sessions after a minute of sequential signatures, expected 1", count)
		}
	})
}

func TestWrongPINIsNotTriedAgainAfterARestart(t *testing.T) {
	runFixture(t, func(f *fixture) {
		require.NoError(f, os.WriteFile(f.PINPath, []byte("wrong-7351"), keys.SecretMode))
		f.library.loginCount.Store(0)
		for range 3 {
			require.NoError(f, f.library.Finalize())
			for path := range modulesByPath {
				modulesByPath[path] = newModule(f.library)
			}
			if _, err := Open(f.uri); !errors.Is(err, ErrPINRejected) || f.library.loginCount.Load() != 1 {
				f.Fatalf("the error is %v after %d logins, expected ErrPINRejected after 1", err, f.library.loginCount.Load())
			}
		}
		require.NoError(f, os.WriteFile(f.PINPath, []byte(softhsm.PIN), keys.SecretMode))
		f.checkSignature(require.Value(Open(f.uri)))
	})
}

func TestKeyThatNeedsThePINForEachSignatureSigns(t *testing.T) {
	runFixture(t, func(f *fixture) {
		opened := f.openWritingSession()
		label, isStored := pkcs11.NewAttribute(pkcs11.CKA_LABEL, "card"), pkcs11.NewAttribute(pkcs11.CKA_TOKEN, true)
		public, _, err := f.library.GenerateKeyPair(opened.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdwardsKeyPair, nil)},
			[]*pkcs11.Attribute{label, isStored, pkcs11.NewAttribute(pkcs11.CKA_EC_PARAMS, curveIdentifier)},
			[]*pkcs11.Attribute{label, isStored, pkcs11.NewAttribute(pkcs11.CKA_PRIVATE, true), pkcs11.NewAttribute(pkcs11.CKA_ALWAYS_AUTHENTICATE, true)})
		require.NoError(f, err)
		f.public = require.Value(opened.readPoint(public))
		signer := require.Value(Open(f.FormatURI("token=acme;object=card")))
		f.checkSignature(signer)
		f.checkSignature(signer)
	})
}

func TestEveryEncodingOfAPublicKeyIsRead(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for _, point := range [][]byte{
			f.public[:], append([]byte{0x04, 0x20}, f.public[:]...), append([]byte{0x03, 0x21, 0x00}, f.public[:]...),
			require.Value(x509.MarshalPKIXPublicKey(ed25519.PublicKey(f.public[:]))),
		} {
			f.library.alterPoint = func([]byte) []byte { return point }
			if public, err := ReadPublicKey(f.FormatURI("token=acme;type=public")); public != f.public {
				f.Errorf("the point %x gives the key %s and error %v, expected %s", point, public, err, f.public)
			}
		}
		f.library.alterPoint = func(point []byte) []byte { return append(point, 0) }
		_, err := ReadPublicKey(f.FormatURI("token=acme;type=public"))
		checkError(f.T, err, "expected 32 bytes")
	})
}
