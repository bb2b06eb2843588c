package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestExitStatusAndOutput(t *testing.T) {
	for arguments, expected := range map[string]struct {
		status         int
		stdout, stderr string
	}{
		"group print":        {0, "text\n", ""},
		"group print --json": {0, "[1]\n", ""},
		"group fail":         {3, "", "program: cause\n"},
		"group fail --json":  {3, "", `{"error":"cause"}` + "\n"},
		"group typo":         {1, "", `program: unknown command "typo" for "program group"` + "\n"},
	} {
		root, group := &cobra.Command{Use: "program"}, &cobra.Command{Use: "group"}
		root.AddCommand(group)
		group.AddCommand(
			&cobra.Command{Use: "print", RunE: func(command *cobra.Command, _ []string) error { return Printf(command, []int{1}, "text") }},
			&cobra.Command{Use: "fail", RunE: func(*cobra.Command, []string) error { return &ExitError{Status: 3, Err: errors.New("cause")} }},
		)
		var stdout, stderr strings.Builder
		root.SetOut(&stdout)
		root.SetErr(&stderr)
		root.SetArgs(strings.Fields(arguments))
		if status := ExecuteContext(t.Context(), root); status != expected.status || stdout.String() != expected.stdout || stderr.String() != expected.stderr {
			t.Errorf("%q gave status %d, output %q and error output %q, expected %+v", arguments, status, stdout.String(), stderr.String(), expected)
		}
	}
}

func TestFieldErrorsNameTheField(t *testing.T) {
	for text, expected := range map[string]string{
		"firm=3, amount=5":       "",
		"amount=5":               "firm= is required",
		"firm=65536":             "firm: ",
		"firm=3 amount=1.5":      "amount: ",
		"firm=3 amount=1,000":    `"000" is not a key=value pair`,
		"firm=3 firm=4":          `"firm=4"`,
		"firm=3 amount=5 note=x": "unknown fields [note]",
	} {
		var firm protocol.FirmID
		var amount protocol.Amount
		fields := NewFields(text)
		fields.Parse("firm", &firm)
		fields.ParseOptional("amount", &amount)
		err := fields.Finish()
		if expected == "" && (err != nil || firm != 3 || amount != 5) || expected != "" && (err == nil || !strings.Contains(err.Error(), expected)) {
			t.Errorf("%q gave firm %d, amount %d and error %v, expected error %q", text, firm, amount, err, expected)
		}
	}
}
