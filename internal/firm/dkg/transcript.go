package dkg

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	messageFileSuffix = ".json"
	// maxTranscriptBytes bounds the signed files that are held in memory. Those of sixty firms take about 2 MB.
	maxTranscriptBytes = 256 << 20
)

// Transcript is a set of authenticated messages. Its order has no effect on the result.
type Transcript struct {
	Ceremony *Ceremony
	// Ignored lists the files that are not an authentic message. Nobody can be blamed for them.
	Ignored []inputfile.IgnoredFile
	// AbsentFirms are declared by the user to have stopped taking part. They count as faulty stake.
	AbsentFirms []protocol.FirmID

	messages    []map[protocol.Hash]*Message // by participant index
	parsedDeals map[protocol.Hash]parsedDeal
}

type parsedDeal struct {
	sharing *sharing
	err     error
}

// NewTranscript returns an empty transcript of ceremony.
func NewTranscript(ceremony *Ceremony) *Transcript {
	transcript := &Transcript{Ceremony: ceremony, parsedDeals: make(map[protocol.Hash]parsedDeal)}
	for range ceremony.Participants {
		transcript.messages = append(transcript.messages, make(map[protocol.Hash]*Message))
	}
	return transcript
}

// Add inserts a result of Ceremony.ParseMessage or of a Party.
func (t *Transcript) Add(message *Message) {
	if index, isParticipant := t.Ceremony.findParticipant(message.Firm); isParticipant {
		t.messages[index][message.Hash()] = message
	}
}

// Merge inserts the messages of other, which is of the same ceremony.
func (t *Transcript) Merge(other *Transcript) {
	for index, messages := range other.messages {
		maps.Copy(t.messages[index], messages)
	}
}

// ReadTranscript reads the files in directory whose names have the form that WriteMessage gives them.
func ReadTranscript(ceremony *Ceremony, directory string) (*Transcript, error) {
	entries, err := inputfile.ListDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("read exchange directory: %w", err)
	}
	transcript := NewTranscript(ceremony)
	bytesByFirm, totalBytes := make(map[protocol.FirmID]int), 0
	for _, entry := range entries {
		kind, _, _ := strings.Cut(entry.Name(), "-")
		if !slices.Contains(kindNames, kind) || !strings.HasSuffix(entry.Name(), messageFileSuffix) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		var fileBytes int
		message, err := inputfile.ReadPublicFile(path, func(data []byte) (*Message, error) {
			fileBytes = len(data)
			return ceremony.ParseMessage(data)
		})
		if err != nil {
			transcript.Ignored = append(transcript.Ignored, inputfile.IgnoredFile{Path: path, Cause: err.Error()})
			continue
		}
		bytesByFirm[message.Firm] += fileBytes
		if totalBytes += fileBytes; totalBytes > maxTranscriptBytes {
			largest := slices.MaxFunc(slices.Sorted(maps.Keys(bytesByFirm)), func(a, b protocol.FirmID) int { return bytesByFirm[a] - bytesByFirm[b] })
			return nil, fmt.Errorf("%s exceeds the limit of %d bytes of signed files; firm %d signed %d of them", directory, maxTranscriptBytes, largest, bytesByFirm[largest])
		}
		transcript.Add(message)
	}
	return transcript, nil
}

// GetFileName includes a digest of the signature, so copies of a directory merge without conflict, and nobody can take the name first.
func (m *Message) GetFileName() string {
	digest := protocol.Network{}.Digest("file-name", m.Signature[:])
	return fmt.Sprintf("%s-%d-%x%s", m.listKinds()[0], m.Firm, digest[:8], messageFileSuffix)
}

// WriteMessage adds message to directory and returns its path.
func WriteMessage(directory string, message *Message) (string, error) {
	path := filepath.Join(directory, message.GetFileName())
	return path, keys.EnsureJSON(path, message, keys.PublicMode)
}

// hasMessage reports whether a message of the participant at index satisfies isMatch.
func (t *Transcript) hasMessage(index int, isMatch func(*Message) bool) bool {
	for _, message := range t.messages[index] {
		if isMatch(message) {
			return true
		}
	}
	return false
}

func (t *Transcript) parseDeal(hash protocol.Hash, message *Message) (*sharing, error) {
	parsed, isCached := t.parsedDeals[hash]
	if !isCached {
		parsed.sharing, parsed.err = t.Ceremony.parseDeal(message)
		t.parsedDeals[hash] = parsed
	}
	return parsed.sharing, parsed.err
}

// getOnlyDeal returns the deal of the participant at index, or else the reason why it has none.
func (t *Transcript) getOnlyDeal(index int) (*sharing, *Finding) {
	var hashes []protocol.Hash
	for hash, message := range t.messages[index] {
		if message.Deal != nil {
			hashes = append(hashes, hash)
		}
	}
	if len(hashes) == 0 {
		return nil, t.newFinding(index, FaultNoDeal, "published no deal")
	}
	if len(hashes) > 1 {
		return nil, t.newFinding(index, FaultEquivocation, "signed %d different deals", len(hashes))
	}
	deal, err := t.parseDeal(hashes[0], t.messages[index][hashes[0]])
	if err != nil {
		return nil, t.newFinding(index, FaultInvalidDeal, "signed an invalid deal: %v", err)
	}
	return deal, nil
}

// tallyReviews returns the stake that has checked deal, and the firms that complained about it.
func (t *Transcript) tallyReviews(deal protocol.Hash) (reviewedStake uint64, accusers []protocol.FirmID) {
	for index, participant := range t.Ceremony.Participants {
		hasComplained := t.hasMessage(index, func(m *Message) bool { return m.Review != nil && slices.Contains(m.Review.Complaints, deal) })
		if hasComplained {
			accusers = append(accusers, participant.Firm)
		}
		if hasComplained || t.hasAccepted(index, deal) {
			reviewedStake += participant.Stake
		}
	}
	return reviewedStake, accusers
}
