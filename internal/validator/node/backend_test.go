package node

import (
	"errors"
	"fmt"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
)

func TestQuotaErrorKeepsItsMessageAndCause(t *testing.T) {
	cause := fmt.Errorf("%w: 7 bytes of firm 3 wait", dataplane.ErrFirmQuota)
	if err := translatePoolError(cause); !errors.Is(err, api.ErrFirmQuota) || !errors.Is(err, cause) || err.Error() != cause.Error() {
		t.Errorf("translatePoolError returned %q, expected api.ErrFirmQuota that wraps %q and has its message", err, cause)
	}
	if err := translatePoolError(dataplane.ErrOverloaded); errors.Is(err, api.ErrFirmQuota) {
		t.Errorf("translatePoolError(ErrOverloaded) is api.ErrFirmQuota")
	}
}
