package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestStatementContinuesAfterABrokenResponse(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	f.expect("transfer send --from F0-1 --to F1-1 --currency USD --amount 1", 0)
	for _, format := range []string{"", " --json"} {
		validatorURL := f.url
		var hasFailed atomic.Bool
		restore := f.startProxy(func(writer http.ResponseWriter, request *http.Request, _ []*protocol.Transaction) bool {
			if hasFailed.Swap(true) {
				return true
			}
			forwarded := require.Value(http.NewRequestWithContext(request.Context(), http.MethodGet, validatorURL+request.URL.RequestURI(), nil))
			forwarded.Header.Set("Accept", request.Header.Get("Accept"))
			response, err := http.DefaultClient.Do(forwarded)
			f.check(err)
			defer response.Body.Close()
			writer.Header().Set(client.HeaderToHeight, response.Header.Get(client.HeaderToHeight))
			_, _ = io.CopyN(writer, response.Body, 120)
			_ = http.NewResponseController(writer).Flush()
			panic(http.ErrAbortHandler)
		})
		if output := f.expect("account statement F1-1"+format, 0, "closing_balance"); strings.Count(output, "opening_balance") != 1 {
			t.Errorf("the statement is %q, expected one opening balance", output)
		}
		restore()
	}
}

func TestFollowedFeedDecryptsAfterAKeyRotation(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	output, writer := io.Pipe()
	root := newRootCommand()
	root.SetOut(writer)
	root.SetErr(io.Discard)
	root.SetArgs([]string{"transfer", "feed", "--follow", "--firm", "1", "--devnet", f.directory, "--node", f.url})
	var follower sync.WaitGroup
	defer follower.Wait()
	defer cancel()
	defer output.Close()
	follower.Go(func() { writer.CloseWithError(fmt.Errorf("exit status %d", cli.ExecuteContext(ctx, root))) })
	lines := bufio.NewReader(output)
	for _, reference := range []string{"before", "after"} {
		f.expect("transfer send --from F0-1 --to F1-1 --currency USD --amount 1 --reference "+reference, 0)
		if line := require.Value(lines.ReadString('\n')); !strings.Contains(line, reference) {
			t.Errorf("the line is %q, expected the reference %q", line, reference)
		}
		f.publishEncryptionKey(1, reference+".pem")
	}
}

func TestAccountListShowsAnUnlistedCurrency(t *testing.T) {
	var line strings.Builder
	if writeAccountLine(&line, &client.Account{Currency: protocol.Currency{'X', 'A', 'U'}, Balance: 4321}); !strings.Contains(line.String(), "4321 minor units") {
		t.Errorf("the line is %q, expected the balance in minor units", &line)
	}
}
