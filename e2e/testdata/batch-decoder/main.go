// Command batch-decoder reports which batches a release can decode. scripts/build-previous-release compiles it against that release.
//
// Its input is a JSON object with a genesis hash and encoded batches, and its output a JSON array with one boolean for each.
package main

import (
	"encoding/json"
	"log"
	"os"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func main() {
	var input struct {
		Network [32]byte
		Batches [][]byte
	}
	if err := json.NewDecoder(os.Stdin).Decode(&input); err != nil {
		log.Fatal(err)
	}
	verdicts := make([]bool, len(input.Batches))
	for index, encoded := range input.Batches {
		_, err := protocol.ParseBatch(protocol.Network(input.Network), encoded)
		verdicts[index] = err == nil
	}
	if err := json.NewEncoder(os.Stdout).Encode(verdicts); err != nil {
		log.Fatal(err)
	}
}
