package signers

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/pkcs11"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/testtools/softhsm"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// fixture has the tokens acme and other, and the key payment in acme. A process has one instance of a module, so no test is parallel.
type fixture struct {
	*testing.T
	*softhsm.Store
	module  *module
	library *faultyLibrary
	uri     string
	public  protocol.PublicKey
}

// faultyLibrary adds the behaviour of hardware tokens that SoftHSM lacks.
type faultyLibrary struct {
	*pkcs11.Ctx
	loginCount     atomic.Int64
	tokenFlags     uint
	alterSignature func([]byte)
	// beforeLogin and alterPoint may be nil.
	beforeLogin func()
	alterPoint  func([]byte) []byte
	// sessionLimit, if above 0, bounds sessionCount.
	sessionLimit, sessionCount atomic.Int64
}

func (l *faultyLibrary) OpenSession(slot, flags uint) (pkcs11.SessionHandle, error) {
	if count, limit := l.sessionCount.Add(1), l.sessionLimit.Load(); limit > 0 && count > limit {
		l.sessionCount.Add(-1)
		return 0, pkcs11.Error(pkcs11.CKR_SESSION_COUNT)
	}
	return l.Ctx.OpenSession(slot, flags)
}

func (l *faultyLibrary) CloseSession(session pkcs11.SessionHandle) error {
	l.sessionCount.Add(-1)
	return l.Ctx.CloseSession(session)
}

func (l *faultyLibrary) GetAttributeValue(session pkcs11.SessionHandle, object pkcs11.ObjectHandle, template []*pkcs11.Attribute) ([]*pkcs11.Attribute, error) {
	attributes, err := l.Ctx.GetAttributeValue(session, object, template)
	if err == nil && l.alterPoint != nil && attributes[0].Type == pkcs11.CKA_EC_POINT {
		attributes[0].Value = l.alterPoint(attributes[0].Value)
	}
	return attributes, err
}

func (l *faultyLibrary) Login(session pkcs11.SessionHandle, userType uint, pin string) error {
	if l.loginCount.Add(1); l.beforeLogin != nil {
		l.beforeLogin()
	}
	return l.Ctx.Login(session, userType, pin)
}

func (l *faultyLibrary) GetTokenInfo(slot uint) (pkcs11.TokenInfo, error) {
	info, err := l.Ctx.GetTokenInfo(slot)
	info.Flags |= l.tokenFlags
	return info, err
}

func (l *faultyLibrary) Sign(session pkcs11.SessionHandle, message []byte) ([]byte, error) {
	signature, err := l.Ctx.Sign(session, message)
	if err == nil && l.alterSignature != nil {
		l.alterSignature(signature)
	}
	return signature, err
}

// runFixture runs test in virtual time.
func runFixture(t *testing.T, test func(*fixture)) {
	store := softhsm.NewStore(t, "acme", "other")
	t.Setenv(softhsm.ConfigVariable, store.ConfigPath)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, Store: store, uri: store.FormatURI("token=acme;object=payment")}
		f.module = require.Value(loadModule(require.Value(parseURI(f.uri))))
		f.library = &faultyLibrary{Ctx: f.module.library.(*pkcs11.Ctx)}
		f.module.library = f.library
		defer clear(modulesByPath)
		defer func() { _ = f.module.Finalize() }() // A test may have finalized it.
		f.public = require.Value(Create(f.uri))
		test(f)
	})
}

func (f *fixture) writeFile(content string) string {
	path := filepath.Join(f.TempDir(), "file")
	require.NoError(f, os.WriteFile(path, []byte(content), keys.SecretMode))
	return path
}

func (f *fixture) openWritingSession() *session {
	return require.Value(f.module.openSession(require.Value(parseURI(f.uri)), pkcs11.CKF_RW_SESSION, true))
}

func (f *fixture) checkSignature(signer crypto.Signer) {
	f.Helper()
	digest := protocol.Hash{1, 2, 3}
	if signature, err := protocol.SignDigest(signer, digest); err != nil || !ed25519.Verify(f.public[:], digest[:], signature[:]) {
		f.Errorf("the signature is %x with error %v, expected a valid one", signature, err)
	}
}

func (f *fixture) checkSigningFailure(signer crypto.Signer, expected string) {
	f.Helper()
	_, err := protocol.SignDigest(signer, protocol.Hash{})
	checkError(f.T, err, expected)
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "7351") {
		t.Errorf("the error is %v, expected %q and no part of the PIN", err, expected)
	}
}

func TestGeneratedKeyIsNotExtractableAndIsNeverReplaced(t *testing.T) {
	runFixture(t, func(f *fixture) {
		opened := f.openWritingSession()
		key := require.Value(opened.findKey(pkcs11.CKO_PRIVATE_KEY))
		if value := require.Value(opened.readAttribute(key, pkcs11.CKA_NEVER_EXTRACTABLE)); value[0] == 0 {
			f.Error("CKA_NEVER_EXTRACTABLE is false")
		}
		_, err := opened.readAttribute(key, pkcs11.CKA_VALUE)
		checkError(f.T, err, "CKR_ATTRIBUTE_SENSITIVE")
		if _, err := Create(f.FormatURI("token=acme;object=payment;id=%07")); !errors.Is(err, fs.ErrExist) {
			f.Errorf("a second key with the label gives error %v, expected fs.ErrExist", err)
		}
	})
}

func TestEveryFormOfALocationOpensTheKey(t *testing.T) {
	runFixture(t, func(f *fixture) {
		withoutPIN := "pkcs11:token=acme;object=payment?module-path=" + softhsm.ModulePath
		for _, location := range []string{
			f.uri, "PKCS11" + f.uri[6:], withoutPIN + "&pin-value=" + softhsm.PIN, withoutPIN + "&pin-source=file://" + f.writeFile("\ufeff"+softhsm.PIN+"\r\n"),
			f.FormatURI("model=SoftHSM%20v2;manufacturer=SoftHSM%20project;token=acme;type=private"), f.writeFile("\ufeff" + f.uri + "\r\n"),
		} {
			require.NoError(f, errors.Join(f.module.Finalize(), f.module.Initialize())) // It ends the earlier login.
			f.checkSignature(require.Value(Open(location)))
		}
		require.NoError(f, errors.Join(f.module.Finalize(), f.module.Initialize()))
		for _, location := range []string{withoutPIN, f.FormatURI("token=acme;type=public"), f.uri} {
			if public := require.Value(ReadPublicKey(location)); public != f.public {
				f.Errorf("%s has public key %s, expected %s", location, public, f.public)
			}
		}
	})
}

func TestMalformedURIsNameTheCauseAndNoPIN(t *testing.T) {
	const query = "?module-path=/missing/module.so"
	for uri, expected := range map[string]string{
		"pkcs11:token=acme":                                            "lacks ?module-path=",
		"pkcs11:token" + query:                                         "malformed path attribute",
		"pkcs11:token=a;token=b" + query:                               "duplicate",
		"pkcs11:label=payment" + query:                                 `"label" is unknown`,
		"pkcs11:type=cert" + query:                                     "expected private or public",
		"pkcs11:?module-path=module.so":                                "must be absolute",
		"pkcs11:object=a\n" + query:                                    "line break",
		"pkcs11:object=" + strings.Repeat("a", 5000):                   "expected at most 4096",
		"pkcs11:object=a;pin-value=7351" + query:                       "pin-value must be in the query",
		"pkcs11:object=a&pin-value=7351":                               "pin-value must be in the query",
		"pkcs11:" + query + ";pin-value=7351":                          "pin-value must be in the query",
		"pkcs11:" + query + "&pin-value=1&7351=2":                      "after the ? is unknown",
		"pkcs11:" + query + "&pin-value=7351%":                         "write %25",
		"pkcs11:" + query + "&pin-value=7351&pin-source=/pin":          "must not contain pin-source and pin-value",
		"pkcs11:" + query + "&pin-value=7351":                          "'/missing/module.so' is not accessible",
		"pkcs11:?pin-value=7351&module-path=" + os.DevNull:             "invalid file type",
		"pkcs11:?module-path=" + require.Value(filepath.Abs("uri.go")): "is not a PKCS #11 library",
	} {
		_, err := Open(uri)
		checkError(t, err, expected)
	}
}

func TestRedactPINKeepsTheRestOfAMessage(t *testing.T) {
	for message, expected := range map[string]string{
		"open pkcs11:?pin-value=73 5&1: no such file":                    "open pkcs11:?pin-value=REDACTED: no such file",
		`invalid argument "pkcs11:?pin-value=7351" for "--new"`:          `invalid argument "pkcs11:?pin-value=REDACTED" for "--new"`,
		`invalid argument "pkcs11:?pin-value=7: 3\" 5" for "--new": "x"`: `invalid argument "pkcs11:?pin-value=REDACTED" for "--new": "x"`,
		`"pkcs11:id=1;pin=7351?a=b" or "pkcs11:?pin_value:7351"`:         `"pkcs11:id=1;pin=REDACTED" or "pkcs11:?pin_value:REDACTED"`,
		"pkcs11:object=pin?pin-source=/pin: failed":                      "pkcs11:object=pin?pin-source=/pin: failed",
		`"pkcs11:pin=7: 3" or pkcs11:pin=7351`:                           `"pkcs11:pin=REDACTED" or pkcs11:pin=REDACTED`,
		"pkcs11:?PIN-value=7351":                                         "pkcs11:?PIN-value=REDACTED",
	} {
		if actual := RedactPIN(message); actual != expected {
			t.Errorf("RedactPIN(%q) is %q, expected %q", message, actual, expected)
		}
	}
}

func TestUnusableObjectsNameTheCause(t *testing.T) {
	runFixture(t, func(f *fixture) {
		opened := f.openWritingSession()
		generatePair := func(label string, mechanism uint, curve string) pkcs11.ObjectHandle {
			common := []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_LABEL, label), pkcs11.NewAttribute(pkcs11.CKA_TOKEN, true)}
			public, _, err := f.library.GenerateKeyPair(opened.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanism, nil)}, append(common, pkcs11.NewAttribute(pkcs11.CKA_EC_PARAMS, curve)), common)
			require.NoError(f, err)
			return public
		}
		generatePair("p256", pkcs11.CKM_EC_KEY_PAIR_GEN, "\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07")
		generatePair("ed448", mechanismEdwardsKeyPair, "\x06\x03\x2b\x65\x71")
		generatePair("twice", mechanismEdwardsKeyPair, string(curveName))
		generatePair("twice", mechanismEdwardsKeyPair, string(curveName))
		require.NoError(f, f.library.DestroyObject(opened.handle, generatePair("half", mechanismEdwardsKeyPair, string(curveName))))
		require.Value(f.library.CreateObject(opened.handle, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_CLASS, pkcs11.CKO_DATA), pkcs11.NewAttribute(pkcs11.CKA_LABEL, "data")}))
		withoutPIN := "pkcs11:token=acme;object=payment?module-path=" + softhsm.ModulePath
		readablePIN := f.writeFile(softhsm.PIN)
		require.NoError(f, os.Chmod(readablePIN, 0o644))
		for uri, expected := range map[string]string{
			f.FormatURI("token=acne"):                              `no token matches; the module has [token "`,
			f.FormatURI("object=payment"):                          "2 tokens match",
			f.FormatURI("token=other;object=payment"):              "no private key matches",
			f.FormatURI("token=acme;object=twice"):                 "several private keys match",
			f.FormatURI("token=acme;object=data"):                  "is not a private key",
			f.FormatURI("token=acme;object=p256"):                  "its type is not CKK_EC_EDWARDS",
			f.FormatURI("token=acme;object=ed448"):                 "its curve has the encoding",
			f.FormatURI("token=acme;object=half"):                  "lacks the public key",
			f.FormatURI("token=acme;type=public"):                  "signing needs the private key",
			withoutPIN:                                             "needs a PIN",
			withoutPIN + "&pin-source=" + softhsm.PIN:              "absolute path",
			withoutPIN + "&pin-source=" + readablePIN:              "chmod 600",
			withoutPIN + "&pin-source=" + f.writeFile("\n"):        "is empty",
			withoutPIN + "&pin-source=" + f.writeFile("7351\n9\n"): "expected one line",
		} {
			_, err := Open(uri)
			checkError(f.T, err, expected)
		}
	})
}

func TestSignersRecoverFromATokenRestart(t *testing.T) {
	runFixture(t, func(f *fixture) {
		signers := []crypto.Signer{require.Value(Open(f.uri)), require.Value(Open(f.uri))}
		signConcurrently := func() {
			var group sync.WaitGroup
			for index := range 4 * maxSessionCount {
				group.Go(func() { f.checkSignature(signers[index%2]) })
			}
			group.Wait()
		}
		signConcurrently()
		require.NoError(f, errors.Join(f.library.Finalize(), f.library.Initialize()))
		signConcurrently()

		restore := f.RemoveTokens()
		for range 3 {
			time.Sleep(minResetInterval)
			checkError(f.T, signers[0].(*tokenSigner).CheckHealth(), "pkcs11:token=acme;object=payment: ")
		}
		restore()
		time.Sleep(minResetInterval)
		signConcurrently()
	})
}

func TestWrongPINIsTriedOnce(t *testing.T) {
	runFixture(t, func(f *fixture) {
		signer := require.Value(Open(f.uri))
		require.NoError(f, f.library.SetPIN(f.openWritingSession().handle, softhsm.PIN, "changed-7351"))
		require.NoError(f, f.library.Finalize())
		f.library.loginCount.Store(0)
		for range 20 {
			f.checkSigningFailure(signer, "CKR_PIN_INCORRECT")
			time.Sleep(minResetInterval)
		}
		if _, err := Open(f.uri); !errors.Is(err, ErrPINRejected) || f.library.loginCount.Load() != 1 {
			f.Errorf("the error is %v after %d logins, expected ErrPINRejected after 1", err, f.library.loginCount.Load())
		}
		require.NoError(f, os.WriteFile(f.PINPath, []byte("changed-7351"), keys.SecretMode))
		f.checkSignature(signer)
	})
}

func TestLastLoginAttemptIsNotUsed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for flags, expected := range map[uint]string{pkcs11.CKF_USER_PIN_FINAL_TRY: "would lock the token", pkcs11.CKF_USER_PIN_LOCKED: "is locked"} {
			f.library.tokenFlags = flags
			f.library.loginCount.Store(0)
			_, err := Open(f.uri)
			if checkError(f.T, err, expected); !errors.Is(err, ErrPINRejected) || f.library.loginCount.Load() > 0 {
				f.Errorf("the error is %v after %d logins, expected ErrPINRejected without any", err, f.library.loginCount.Load())
			}
		}
	})
}

func TestInvalidSignatureIsAnError(t *testing.T) {
	runFixture(t, func(f *fixture) {
		signer := require.Value(Open(f.uri))
		f.library.alterSignature = func(signature []byte) { signature[0]++ }
		f.checkSigningFailure(signer, "signature is invalid")
		f.library.alterSignature = nil
		f.checkSignature(signer)
	})
}

func TestUnresponsiveTokenTimesOut(t *testing.T) {
	runFixture(t, func(f *fixture) {
		signer, resumed := require.Value(Open(f.uri)), make(chan struct{})
		f.library.alterSignature = func([]byte) { <-resumed }
		for range maxSessionCount + 2 {
			f.checkSigningFailure(signer, "has not signed within 10s")
		}
		close(resumed)
		f.checkSignature(signer)
		synctest.Wait()
	})
}

func TestCallThatNeverReturnsBlocksOnlyItsSession(t *testing.T) {
	runFixture(t, func(f *fixture) {
		signer, resumed := require.Value(Open(f.uri)), make(chan struct{})
		var callCount atomic.Int32
		f.library.alterSignature = func(signature []byte) {
			switch callCount.Add(1) {
			case 1:
				<-resumed
			case 2:
				signature[0] ^= 1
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

func BenchmarkTokenSigner(b *testing.B) {
	store := softhsm.NewStore(b, "acme")
	b.Setenv(softhsm.ConfigVariable, store.ConfigPath)
	uri := store.FormatURI("token=acme;object=payment")
	require.Value(Create(uri))
	signer := require.Value(Open(uri))
	defer clear(modulesByPath)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			require.Value(protocol.SignDigest(signer, protocol.Hash{}))
		}
	})
	require.NoError(b, signer.(*tokenSigner).module.Finalize())
}
