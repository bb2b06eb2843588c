package signers

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/miekg/pkcs11"
	"golang.org/x/sync/semaphore"
)

const (
	// minResetInterval limits the load on a token that keeps failing.
	minResetInterval = time.Second
	// resetTimeout bounds a reset's wait for the running calls, which delays all new ones.
	resetTimeout    = signingTimeout / 5
	exclusiveWeight = math.MaxInt64
)

// library has the functions of pkcs11.Ctx that this package calls.
type library interface {
	Initialize(...pkcs11.InitializeOption) error
	Finalize() error
	GetInfo() (pkcs11.Info, error)
	GetSlotList(hasToken bool) ([]uint, error)
	GetSlotInfo(slot uint) (pkcs11.SlotInfo, error)
	GetTokenInfo(slot uint) (pkcs11.TokenInfo, error)
	OpenSession(slot, flags uint) (pkcs11.SessionHandle, error)
	CloseSession(pkcs11.SessionHandle) error
	GetSessionInfo(pkcs11.SessionHandle) (pkcs11.SessionInfo, error)
	Login(session pkcs11.SessionHandle, userType uint, pin string) error
	FindObjectsInit(pkcs11.SessionHandle, []*pkcs11.Attribute) error
	FindObjects(session pkcs11.SessionHandle, maxCount int) ([]pkcs11.ObjectHandle, bool, error)
	FindObjectsFinal(pkcs11.SessionHandle) error
	GetAttributeValue(pkcs11.SessionHandle, pkcs11.ObjectHandle, []*pkcs11.Attribute) ([]*pkcs11.Attribute, error)
	GenerateKeyPair(session pkcs11.SessionHandle, mechanisms []*pkcs11.Mechanism, public, private []*pkcs11.Attribute) (pkcs11.ObjectHandle, pkcs11.ObjectHandle, error)
	SignInit(pkcs11.SessionHandle, []*pkcs11.Mechanism, pkcs11.ObjectHandle) error
	Sign(pkcs11.SessionHandle, []byte) ([]byte, error)
}

// module is a loaded PKCS #11 library. Its initialization and its logins belong to the process, so all of its keys share it.
type module struct {
	library

	// stateLock is a read-write lock with a timeout. Each use of a session holds a weight of 1, and reset holds exclusiveWeight.
	stateLock *semaphore.Weighted
	// generation counts the resets, each of which invalidates all sessions.
	generation        uint64
	resetTime         time.Time
	initializationErr error

	logins *loginGuard
}

var (
	modulesMutex  sync.Mutex
	modulesByPath = make(map[string]*module)
)

func loadModule(uri *keyURI) (*module, error) {
	path, err := uri.GetModule()
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return nil, fmt.Errorf("find the PKCS #11 module: %w", err)
	}
	modulesMutex.Lock()
	defer modulesMutex.Unlock()
	if modulesByPath[path] == nil {
		loaded := pkcs11.New(path)
		if loaded == nil {
			return nil, fmt.Errorf("module-path %s cannot be loaded: it is not a PKCS #11 library for this system, or ldd shows a missing dependency", path)
		}
		modulesByPath[path] = newModule(loaded)
	}
	return modulesByPath[path], nil
}

func newModule(loaded library) *module {
	return &module{
		library: loaded, stateLock: semaphore.NewWeighted(exclusiveWeight),
		initializationErr: loaded.Initialize(), logins: newLoginGuard(),
	}
}

func (m *module) lockShared()   { _ = m.stateLock.Acquire(context.Background(), 1) } // Only a context's end is an error.
func (m *module) unlockShared() { m.stateLock.Release(1) }

// reset initializes the module again, unless that has happened since failedGeneration or within minResetInterval. Many modules
// find a restarted token only then. C_Finalize is undefined during another call, so reset does nothing if one outlasts resetTimeout.
func (m *module) reset(failedGeneration uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), resetTimeout)
	defer cancel()
	if m.stateLock.Acquire(ctx, exclusiveWeight) != nil {
		return
	}
	defer m.stateLock.Release(exclusiveWeight)
	if m.generation == failedGeneration && time.Since(m.resetTime) >= minResetInterval {
		_ = m.Finalize() // It fails if the module has lost its state already.
		m.initializationErr = m.Initialize()
		m.generation, m.resetTime = m.generation+1, time.Now()
	}
}

// findToken returns the only token that uri matches.
func (m *module) findToken(uri *keyURI) (slot uint, token pkcs11.TokenInfo, err error) {
	if m.initializationErr != nil && !errors.Is(m.initializationErr, pkcs11.Error(pkcs11.CKR_CRYPTOKI_ALREADY_INITIALIZED)) {
		return 0, token, fmt.Errorf("initialize the module: %w", m.initializationErr)
	}
	info, infoErr := m.GetInfo()
	slots, err := m.GetSlotList(true)
	if err != nil || infoErr != nil {
		return 0, token, fmt.Errorf("list the module's tokens: %w", errors.Join(infoErr, err))
	}
	var matches, others []string
	for _, candidate := range slots {
		slotInfo, slotErr := m.GetSlotInfo(candidate)
		tokenInfo, err := m.GetTokenInfo(candidate)
		description := fmt.Sprintf("token %q with serial %q", tokenInfo.Label, tokenInfo.SerialNumber)
		switch err = errors.Join(slotErr, err); {
		case err != nil:
			others = append(others, fmt.Sprintf("slot %d with error %q", candidate, err))
		case tokenInfo.Flags&pkcs11.CKF_TOKEN_INITIALIZED == 0:
		case uri.matchesToken(&info, candidate, &slotInfo, &tokenInfo):
			slot, token, matches = candidate, tokenInfo, append(matches, description)
		default:
			others = append(others, description)
		}
	}
	if len(matches) == 0 {
		return 0, token, fmt.Errorf("no token matches; the module has [%s]", strings.Join(others, ", "))
	} else if len(matches) > 1 {
		return 0, token, fmt.Errorf("%d tokens match, expected one; select by token or serial from [%s]", len(matches), strings.Join(matches, ", "))
	}
	return slot, token, nil
}

func (u *keyURI) matchesToken(info *pkcs11.Info, slot uint, slotInfo *pkcs11.SlotInfo, token *pkcs11.TokenInfo) bool {
	for name, actual := range map[string]string{
		"token": token.Label, "manufacturer": token.ManufacturerID, "serial": token.SerialNumber, "model": token.Model,
		"slot-id": strconv.FormatUint(uint64(slot), 10), "slot-description": slotInfo.SlotDescription, "slot-manufacturer": slotInfo.ManufacturerID,
		"library-manufacturer": info.ManufacturerID, "library-description": info.LibraryDescription,
		"library-version": fmt.Sprintf("%d.%d", info.LibraryVersion.Major, info.LibraryVersion.Minor),
	} {
		expected, exists := u.GetPathAttribute(name, false)
		if name == "library-version" && !strings.Contains(expected, ".") {
			expected += ".0"
		}
		if exists && expected != strings.TrimRight(actual, "\x00") {
			return false
		}
	}
	return true
}
