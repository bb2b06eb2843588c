package signers

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/miekg/pkcs11"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Values of PKCS #11 3.0, which package pkcs11 lacks.
const (
	keyTypeEdwards          = 0x40   // CKK_EC_EDWARDS
	mechanismEdwardsKeyPair = 0x1055 // CKM_EC_EDWARDS_KEY_PAIR_GEN
	mechanismEdDSA          = 0x1057 // CKM_EDDSA
)

const maxSearchResults = 16

// The two DER encodings of CKA_EC_PARAMS for Ed25519: the object identifier 1.3.101.112, and the curve's name.
var (
	curveIdentifier = []byte{0x06, 0x03, 0x2b, 0x65, 0x70}
	curveName       = []byte("\x13\x0cedwards25519")
)

// pointPrefixes precede the key's bytes in CKA_EC_POINT: nothing in version 3.1 of the standard, and in 3.0 an unspecified DER encoding,
// which is an octet string, a bit string or a SubjectPublicKeyInfo.
var pointPrefixes = []string{"", "\x04\x20", "\x03\x21\x00", "\x30\x2a\x30\x05" + string(curveIdentifier) + "\x03\x21\x00"}

var classNames = map[uint]string{pkcs11.CKO_PRIVATE_KEY: "private key", pkcs11.CKO_PUBLIC_KEY: "public key"}

// session is not safe for concurrent use. Its methods require module.lockShared.
type session struct {
	module     *module
	uri        *keyURI
	generation uint64
	slot       uint
	handle     pkcs11.SessionHandle
	// openSigningSession sets privateKey, and needsLoginToSign from its CKA_ALWAYS_AUTHENTICATE.
	privateKey       pkcs11.ObjectHandle
	needsLoginToSign bool
	// releaseTime is that of its latest signature.
	releaseTime time.Time
}

func (m *module) openSession(uri *keyURI, flags uint, needsLogin bool) (*session, error) {
	slot, _, err := m.findToken(uri)
	if err != nil {
		return nil, err
	}
	opened := &session{module: m, uri: uri, generation: m.generation, slot: slot}
	if opened.handle, err = m.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION|flags); err != nil {
		return nil, fmt.Errorf("open a session: %w", err)
	}
	if needsLogin || uri.HasPIN() {
		if err := opened.logIn(pkcs11.CKU_USER); err != nil {
			opened.close()
			return nil, err
		}
	}
	return opened, nil
}

func (m *module) openSigningSession(uri *keyURI) (*session, error) {
	opened, err := m.openSession(uri, 0, true)
	if err != nil {
		return nil, err
	}
	if opened.privateKey, err = opened.findKey(pkcs11.CKO_PRIVATE_KEY); err != nil {
		opened.close()
		return nil, err
	}
	value, _ := opened.readAttribute(opened.privateKey, pkcs11.CKA_ALWAYS_AUTHENTICATE) // A token may lack the attribute.
	opened.needsLoginToSign = len(value) == 1 && value[0] != 0
	return opened, nil
}

func (s *session) close() { _ = s.module.CloseSession(s.handle) } // A token that fails here has dropped the session.

// buildTemplate returns the URI's object and id.
func (u *keyURI) buildTemplate() (template []*pkcs11.Attribute) {
	for name, attributeType := range map[string]uint{"object": pkcs11.CKA_LABEL, "id": pkcs11.CKA_ID} {
		if value, exists := u.GetPathAttribute(name, false); exists {
			template = append(template, pkcs11.NewAttribute(attributeType, value))
		}
	}
	return template
}

func (s *session) findObjects(template ...*pkcs11.Attribute) (objects []pkcs11.ObjectHandle, err error) {
	if err := s.module.FindObjectsInit(s.handle, template); err != nil {
		return nil, fmt.Errorf("search the token: %w", err)
	}
	for len(objects) < maxSearchResults {
		var page []pkcs11.ObjectHandle
		if page, _, err = s.module.FindObjects(s.handle, maxSearchResults); err != nil || len(page) == 0 {
			break
		}
		objects = append(objects, page...)
	}
	if err = errors.Join(err, s.module.FindObjectsFinal(s.handle)); err != nil {
		return nil, fmt.Errorf("search the token: %w", err)
	}
	return objects, nil
}

func (s *session) readAttribute(object pkcs11.ObjectHandle, attributeType uint) ([]byte, error) {
	attributes, err := s.module.GetAttributeValue(s.handle, object, []*pkcs11.Attribute{pkcs11.NewAttribute(attributeType, nil)})
	if err != nil {
		return nil, fmt.Errorf("read attribute %#x of the key: %w", attributeType, err)
	}
	return attributes[0].Value, nil
}

// findKey returns the only object of class that the URI matches, if that is an Ed25519 key.
func (s *session) findKey(class uint) (pkcs11.ObjectHandle, error) {
	matches, err := s.findObjects(append(s.uri.buildTemplate(), pkcs11.NewAttribute(pkcs11.CKA_CLASS, class))...)
	switch {
	case err != nil:
		return 0, err
	case len(matches) > 1:
		return 0, fmt.Errorf("several %ss match, expected one; select it by object and id", classNames[class])
	case len(matches) == 1:
		return matches[0], s.checkKeyType(matches[0])
	}
	if others, _ := s.findObjects(s.uri.buildTemplate()...); len(others) > 0 {
		return 0, fmt.Errorf("the matching object is not a %s", classNames[class])
	} else if !s.uri.HasPIN() {
		return 0, fmt.Errorf("no %s matches, or the token shows it only with a PIN", classNames[class])
	}
	return 0, fmt.Errorf("no %s matches", classNames[class])
}

func (s *session) checkKeyType(key pkcs11.ObjectHandle) error {
	keyType, err := s.readAttribute(key, pkcs11.CKA_KEY_TYPE)
	if err != nil {
		return err
	}
	if !bytes.Equal(keyType, pkcs11.NewAttribute(pkcs11.CKA_KEY_TYPE, keyTypeEdwards).Value) {
		return errors.New("the key is not an Ed25519 key: its type is not CKK_EC_EDWARDS")
	}
	curve, err := s.readAttribute(key, pkcs11.CKA_EC_PARAMS)
	if err == nil && !bytes.Equal(curve, curveIdentifier) && !bytes.Equal(curve, curveName) {
		return fmt.Errorf("the key is not an Ed25519 key: its curve has the encoding %x", curve)
	}
	return err
}

func (s *session) readPoint(publicKey pkcs11.ObjectHandle) (protocol.PublicKey, error) {
	point, err := s.readAttribute(publicKey, pkcs11.CKA_EC_POINT)
	if err != nil {
		return protocol.PublicKey{}, err
	}
	if start := len(point) - ed25519.PublicKeySize; start >= 0 && slices.Contains(pointPrefixes, string(point[:start])) {
		return protocol.PublicKey(point[start:]), nil
	}
	return protocol.PublicKey{}, fmt.Errorf("the public key is %.80x, expected %d bytes", point, ed25519.PublicKeySize)
}

// findPublicHalf returns the public key that verifies a signature of s.privateKey, among those with the same ID or label.
func (s *session) findPublicHalf() (ed25519.PublicKey, error) {
	signature, err := s.signMessage(probeMessage)
	if err != nil {
		return nil, err
	}
	for _, attributeType := range []uint{pkcs11.CKA_ID, pkcs11.CKA_LABEL} {
		value, err := s.readAttribute(s.privateKey, attributeType)
		if err != nil {
			return nil, err
		}
		candidates, err := s.findObjects(pkcs11.NewAttribute(pkcs11.CKA_CLASS, pkcs11.CKO_PUBLIC_KEY), pkcs11.NewAttribute(attributeType, value))
		if err != nil {
			return nil, err
		}
		for _, candidate := range candidates {
			if public, err := s.readPoint(candidate); err == nil && ed25519.Verify(public[:], probeMessage, signature) {
				return public[:], nil
			}
		}
	}
	return nil, errors.New("the token lacks the public key of this private key; store it with the same id or label")
}

func (s *session) signMessage(message []byte) (signature []byte, err error) {
	err = s.module.SignInit(s.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdDSA, nil)}, s.privateKey)
	if err == nil && s.needsLoginToSign {
		err = s.logIn(pkcs11.CKU_CONTEXT_SPECIFIC)
	}
	if err == nil {
		signature, err = s.module.Sign(s.handle, message)
	}
	if err != nil {
		return nil, fmt.Errorf("sign with CKM_EDDSA: %w", err)
	}
	return signature, nil
}

func (s *session) readPublicKey() (protocol.PublicKey, error) {
	object, err := s.findKey(pkcs11.CKO_PUBLIC_KEY)
	if err != nil {
		return protocol.PublicKey{}, err
	}
	return s.readPoint(object)
}

func (s *session) generateKey() (protocol.PublicKey, error) {
	label, _ := s.uri.GetPathAttribute("object", false)
	if label == "" {
		return protocol.PublicKey{}, errors.New("the URI lacks object, the label of the new key")
	}
	// Another key with the same label or ID would make a URI in use ambiguous.
	for _, attribute := range s.uri.buildTemplate() {
		if existing, err := s.findObjects(attribute); err != nil {
			return protocol.PublicKey{}, err
		} else if len(existing) > 0 {
			return protocol.PublicKey{}, fmt.Errorf("the token has an object with this label or id: %w", fs.ErrExist)
		}
	}
	id, hasID := s.uri.GetPathAttribute("id", false)
	if !hasID {
		id = rand.Text()
	}
	buildAttributes := func(values map[uint]any) []*pkcs11.Attribute {
		attributes := []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_TOKEN, true), pkcs11.NewAttribute(pkcs11.CKA_LABEL, label), pkcs11.NewAttribute(pkcs11.CKA_ID, id)}
		for attributeType, value := range values {
			attributes = append(attributes, pkcs11.NewAttribute(attributeType, value))
		}
		return attributes
	}
	public, _, err := s.module.GenerateKeyPair(s.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdwardsKeyPair, nil)},
		buildAttributes(map[uint]any{pkcs11.CKA_EC_PARAMS: curveIdentifier, pkcs11.CKA_VERIFY: true, pkcs11.CKA_PRIVATE: false}),
		buildAttributes(map[uint]any{pkcs11.CKA_SIGN: true, pkcs11.CKA_PRIVATE: true, pkcs11.CKA_SENSITIVE: true, pkcs11.CKA_EXTRACTABLE: false}))
	if err != nil {
		return protocol.PublicKey{}, fmt.Errorf("generate an Ed25519 key: %w", err)
	}
	return s.readPoint(public)
}

func readTokenPublicKey(uri *keyURI) (protocol.PublicKey, error) {
	return runInSession(uri, 0, false, (*session).readPublicKey)
}

func generateTokenKey(uri *keyURI) (protocol.PublicKey, error) {
	return runInSession(uri, pkcs11.CKF_RW_SESSION, true, (*session).generateKey)
}

func runInSession(uri *keyURI, flags uint, needsLogin bool, run func(*session) (protocol.PublicKey, error)) (protocol.PublicKey, error) {
	return runWithModule(context.Background(), uri, func(m *module) (protocol.PublicKey, error) {
		opened, err := m.openSession(uri, flags, needsLogin)
		if err != nil {
			return protocol.PublicKey{}, err
		}
		defer opened.close()
		return run(opened)
	})
}
