package simulation

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestMain(m *testing.M) { require.RunUnlessShortMode(m) }
