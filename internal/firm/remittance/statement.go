package remittance

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var errIncompleteStatement = errors.New("the statement is incomplete")

// RewriteCSVStatement copies a statement, and passes each transfer with an unprintable reference to decrypt.
func RewriteCSVStatement(output io.Writer, input io.Reader, decrypt func(*protocol.Transfer)) error {
	reader, writer := csv.NewReader(input), csv.NewWriter(output)
	reader.ReuseRecord = true
	defer writer.Flush()
	for isComplete := false; ; {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			if !isComplete { // the error of a failed connection can wrap io.EOF too
				return fmt.Errorf("%w: %w", errIncompleteStatement, err)
			}
			writer.Flush()
			return writer.Error()
		}
		if err == nil {
			isComplete, err = cells[0] == "closing_balance", paymentcsv.RewriteReference(cells, decrypt)
		}
		if err == nil {
			err = writer.Write(cells)
		}
		if err != nil {
			return err
		}
	}
}

// RewriteJSONStatement copies a statement in bounded memory, and passes each transfer to decrypt.
func RewriteJSONStatement(output io.Writer, input io.Reader, decrypt func(*protocol.Transfer)) error {
	decoder, encoder := jsontext.NewDecoder(input), jsontext.NewEncoder(output)
	for {
		// Depth 2 is the array of entries, the statement's only nested value.
		if decoder.StackDepth() == 2 && decoder.PeekKind() == '{' {
			var movement client.Movement
			if err := json.UnmarshalDecode(decoder, &movement); err != nil {
				return fmt.Errorf("read a statement entry: %w", err)
			}
			decrypt(movement.Transfer)
			if err := json.MarshalEncode(encoder, &movement); err != nil {
				return err
			}
			continue
		}
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			if decoder.InputOffset() == 0 || decoder.StackDepth() > 0 {
				return fmt.Errorf("%w: %w", errIncompleteStatement, err)
			}
			return nil
		}
		if err == nil {
			err = encoder.WriteToken(token)
		}
		if err != nil {
			return err
		}
	}
}
