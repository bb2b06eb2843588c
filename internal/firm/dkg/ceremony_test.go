package dkg

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

type testCeremony struct {
	testing.TB
	*Transcript
	parties []*Party
}

// newTestCeremony has seven firms, whose stakes are percentages. The last one holds no share.
func newTestCeremony(t testing.TB, purpose byte) *testCeremony {
	return newTestCeremonyWithStakes(t, purpose, []uint64{25, 20, 18, 15, 12, 9, 1})
}

func newTestCeremonyWithStakes(t testing.TB, purpose byte, stakes []uint64) *testCeremony {
	random := rand.NewChaCha8([32]byte{1})
	var participants []Participant
	var validators []*keys.Validator
	for firm, stake := range stakes {
		validator, err := keys.GenerateValidator(random)
		require.NoError(t, err)
		validators = append(validators, validator)
		participants = append(participants, Participant{
			Firm: protocol.FirmID(firm), Name: fmt.Sprint("firm-", firm), Stake: stake,
			AdministrationKeys: []protocol.PublicKey{keys.GetPublicKey(validator.Signing)}, EncryptionKey: validator.Public().Transport,
		})
	}
	ceremony, err := NewCeremony(protocol.Hash{purpose}, participants)
	require.NoError(t, err)
	c := &testCeremony{TB: t, Transcript: NewTranscript(ceremony)}
	for _, validator := range validators {
		party, err := NewParty(ceremony, validator.Signing, []*keys.Validator{validator})
		require.NoError(t, err)
		c.parties = append(c.parties, party)
	}
	return c
}

// publish passes message through its file encoding.
func (c *testCeremony) publish(message *Message, err error) {
	c.Helper()
	if require.NoError(c, err); message == nil {
		return
	}
	data, err := json.Marshal(message)
	require.NoError(c, err)
	parsed, err := c.Ceremony.ParseMessage(data)
	require.NoError(c, err)
	c.Add(parsed)
}

func (c *testCeremony) publishAlteredDeal(firm int, alter func(deal *Deal)) {
	message, err := c.parties[firm].BuildDeal()
	require.NoError(c, err)
	alter(message.Deal)
	c.publish(c.parties[firm].Sign(*message))
}

func (c *testCeremony) runDeals(firms ...int) {
	for _, firm := range firms {
		c.publish(c.parties[firm].BuildDeal())
	}
}

func (c *testCeremony) runReviewsAndAnswers(firms ...int) {
	for _, firm := range firms {
		message, _, err := c.parties[firm].BuildReview(c.Transcript)
		c.publish(message, err)
	}
	for _, firm := range firms {
		c.publish(c.parties[firm].BuildAnswer(c.Transcript))
	}
}

func (c *testCeremony) getDealHash(firm int) protocol.Hash {
	deal, _ := c.getOnlyDeal(firm)
	return deal.hash
}

// requireUsableKey checks with blst that every firm's shares belong to the key, and that the threshold
// of them, but no fewer, signs under it.
func (c *testCeremony) requireUsableKey(result *Result) {
	c.Helper()
	key, err := bls.ParseThresholdKey(result.Beacon.Commitments)
	require.NoError(c, err)
	digest := protocol.Hash{7}
	var signatures []bls.SignatureShare
	for _, party := range c.parties {
		shares, err := party.ComputeShares(result)
		require.NoError(c, err)
		for _, share := range shares {
			signature := bls.SignatureShare{Index: share.Index, Signature: share.Secret.Sign(digest)}
			if signatures = append(signatures, signature); !key.VerifyShare(digest, signature) {
				c.Fatalf("share %d of firm %d is invalid", share.Index, party.Firm)
			}
		}
	}
	for _, count := range []int{key.Threshold(), key.Threshold() - 1} {
		signature, err := bls.Recover(signatures[len(signatures)-count:])
		if isValid := err == nil && key.PublicKey().Verify(digest, signature); isValid != (count == key.Threshold()) {
			c.Fatalf("%d shares at threshold %d: valid is %t", count, key.Threshold(), isValid)
		}
	}
}

var honestFirms = []int{0, 1, 2, 3, 5, 6}

func TestFaultyFirmIsNamedAndDoesNotBlock(t *testing.T) {
	const faulty = 4
	// sendWrongShare gives firm 1 a correctly encrypted share that is not on the polynomial.
	sendWrongShare := func(c *testCeremony) *Opening {
		polynomial, err := c.parties[faulty].derivePolynomial()
		require.NoError(c, err)
		opening, err := c.parties[faulty].buildOpening(polynomial, 1)
		require.NoError(c, err)
		opening.Plaintext[scalarBytes-1] ^= 1
		c.publishAlteredDeal(faulty, func(deal *Deal) {
			deal.Ciphertexts[1], err = c.Ceremony.encryptShares(faulty, c.parties[1].Participant, opening)
		})
		require.NoError(c, err)
		return opening
	}
	publishOpening := func(c *testCeremony, opening *Opening) {
		c.publish(c.parties[faulty].Sign(Message{Answer: &Answer{Openings: []Opening{*opening}}}))
	}
	alterDeal := func(alter func(c *testCeremony, deal *Deal)) func(*testCeremony) {
		return func(c *testCeremony) { c.publishAlteredDeal(faulty, func(deal *Deal) { alter(c, deal) }) }
	}
	getHonestDeal := func(c *testCeremony) *Deal { return c.messages[0][c.getDealHash(0)].Deal }
	for _, test := range []struct {
		name      string
		misbehave func(c *testCeremony)
		expected  Fault
	}{
		{"absent", func(*testCeremony) {}, FaultNoDeal},
		{"two deals", func(c *testCeremony) {
			c.runDeals(faulty)
			c.publishAlteredDeal(faulty, func(deal *Deal) { deal.Ciphertexts[0][40] ^= 1 })
		}, FaultEquivocation},
		{"higher degree", alterDeal(func(_ *testCeremony, deal *Deal) { deal.Commitments = append(deal.Commitments, deal.Commitments[0]) }), FaultInvalidDeal},
		{"missing ciphertext", alterDeal(func(_ *testCeremony, deal *Deal) { deal.Ciphertexts = deal.Ciphertexts[1:] }), FaultInvalidDeal},
		{"identity commitment", alterDeal(func(_ *testCeremony, deal *Deal) { deal.Commitments[1] = protocol.BLSPublicKey{0xc0} }), FaultInvalidDeal},
		{"copy of another deal", alterDeal(func(c *testCeremony, deal *Deal) { *deal = *getHonestDeal(c) }), FaultInvalidDeal},
		{"copy of another ciphertext", alterDeal(func(c *testCeremony, deal *Deal) { deal.Ciphertexts[1] = getHonestDeal(c).Ciphertexts[1] }), FaultUnansweredComplaint},
		{"wrong share, no answer", func(c *testCeremony) { sendWrongShare(c) }, FaultUnansweredComplaint},
		{"wrong share, opened", func(c *testCeremony) { publishOpening(c, sendWrongShare(c)) }, FaultInvalidShares},
		{"wrong share, answered with the right one", func(c *testCeremony) {
			opening := sendWrongShare(c)
			opening.Plaintext[scalarBytes-1] ^= 1
			publishOpening(c, opening)
		}, FaultInvalidShares},
		{"false complaint", func(c *testCeremony) {
			c.runDeals(faulty)
			c.publish(c.parties[faulty].Sign(Message{Review: &Review{Complaints: []protocol.Hash{c.getDealHash(0), c.getDealHash(2)}}}))
		}, FaultFalseComplaint},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCeremony(t, 1)
			c.runDeals(honestFirms...)
			test.misbehave(c)
			c.runReviewsAndAnswers(honestFirms...)
			result, findings, err := c.Evaluate()
			require.NoError(t, err)
			if !slices.ContainsFunc(findings, func(finding Finding) bool { return finding.Fault == test.expected }) ||
				slices.ContainsFunc(findings, func(finding Finding) bool { return finding.Firm != faulty }) {
				t.Errorf("findings are %v, expected %s, and only about firm %d", findings, test.expected, faulty)
			}
			expectedDealers := []protocol.FirmID{0, 1, 2, 3, 5, 6}
			if test.expected == FaultFalseComplaint {
				expectedDealers = slices.Insert(expectedDealers, faulty, faulty)
			}
			if !slices.Equal(result.Dealers, expectedDealers) {
				t.Errorf("dealers are %v, expected %v", result.Dealers, expectedDealers)
			}
			c.requireUsableKey(result)
		})
	}
}

func TestNoResultWithoutTwoThirdsOfStake(t *testing.T) {
	c := newTestCeremony(t, 1)
	c.runDeals(0, 1, 2, 6) // 64%
	c.runReviewsAndAnswers(honestFirms...)
	if _, _, err := c.Evaluate(); err == nil {
		t.Error("deals from 64% of stake gave a result")
	}
	c = newTestCeremony(t, 1)
	c.runDeals(honestFirms...)
	c.runReviewsAndAnswers(0, 1, 2, 6)
	if _, _, err := c.Evaluate(); err == nil {
		t.Error("reviews from 64% of stake gave a result")
	}
}

func TestWithheldDealMakesNoDealerRevealShares(t *testing.T) {
	c := newTestCeremony(t, 1)
	c.runReviewsAndAnswers(1, 2, 3)
	c.runDeals(0)
	if answer, err := c.parties[0].BuildAnswer(c.Transcript); err != nil || answer != nil {
		t.Errorf("reviews that omit the deal gave answer %v and error %v, expected neither", answer, err)
	}
}

func TestLateMessagesDoNotChangeConfirmedResult(t *testing.T) {
	for confirmerCount, expectedFinal := range map[int]bool{3: false, 4: true} { // 63% and 78%
		c := newTestCeremony(t, 1)
		c.runDeals(0, 1, 2, 3, 4, 5, 6)
		c.runReviewsAndAnswers(honestFirms...)
		first, _, err := c.Evaluate()
		require.NoError(t, err)
		for _, party := range c.parties[:confirmerCount] {
			c.publish(party.BuildConfirmation(first, StageFirst))
		}
		c.runConfirmations(c.listFirms()[:confirmerCount]...) // commits, if they are a quorum
		c.publish(c.parties[4].Sign(Message{Review: &Review{Complaints: []protocol.Hash{c.getDealHash(5)}}}))
		c.publishAlteredDeal(4, func(deal *Deal) { deal.Ciphertexts[0] = nil })
		second, _, err := c.Evaluate()
		require.NoError(t, err)
		if isSame := slices.Equal(first.Beacon.Commitments, second.Beacon.Commitments); isSame != expectedFinal || second.IsFinal != expectedFinal {
			t.Errorf("%d confirmations: same key %t, final %t, expected %t", confirmerCount, isSame, second.IsFinal, expectedFinal)
		}
		if !expectedFinal && len(second.DisagreeingFirms) != confirmerCount {
			t.Errorf("the disagreeing firms are %v, expected the %d firms that confirmed the first result", second.DisagreeingFirms, confirmerCount)
		}
	}
}

func TestRepeatedStepGivesSameDealAndAnotherCeremonyAnotherSecret(t *testing.T) {
	buildDeal := func(purpose byte) *Message {
		message, err := newTestCeremony(t, purpose).parties[0].BuildDeal()
		require.NoError(t, err)
		return message
	}
	first, repeated, other := buildDeal(1), buildDeal(1), buildDeal(2)
	if first.Hash() != repeated.Hash() || first.Deal.Commitments[0] == other.Deal.Commitments[0] {
		t.Error("expected equal deals inside one ceremony, and different secrets in two")
	}
}

func TestUnauthenticFilesAreIgnoredAndBlameNobody(t *testing.T) {
	c, directory := newTestCeremony(t, 1), t.TempDir()
	genuine, err := c.parties[0].BuildDeal()
	require.NoError(t, err)
	_, err = WriteMessage(directory, genuine)
	require.NoError(t, err)
	otherCeremony, err := newTestCeremony(t, 2).parties[0].BuildDeal()
	require.NoError(t, err)
	altered, impersonated := *genuine, *genuine
	altered.Deal = otherCeremony.Deal
	impersonated.Firm = 1
	for cause, content := range map[string]any{
		"signature is invalid": altered, "not an administration key": impersonated, "for ceremony": otherCeremony,
		"format version 2": Message{FormatVersion: 2}, "exactly one": Message{FormatVersion: 1},
	} {
		require.NoError(t, keys.EnsureJSON(filepath.Join(directory, "deal-"+cause+".json"), content, keys.PublicMode))
	}
	require.NoError(t, os.Mkdir(filepath.Join(directory, "deal-regular file.json"), 0o755))
	transcript, err := ReadTranscript(c.Ceremony, directory)
	require.NoError(t, err)
	if deal, finding := transcript.getOnlyDeal(0); deal == nil || len(transcript.Ignored) != 6 {
		t.Fatalf("finding %v and %d ignored files, expected none and 6", finding, len(transcript.Ignored))
	}
	for _, file := range transcript.Ignored {
		expected := strings.TrimSuffix(strings.TrimPrefix(filepath.Base(file.Path), "deal-"), ".json")
		if !strings.Contains(strings.TrimPrefix(file.Cause, file.Path), expected) {
			t.Errorf("cause is %q, expected %q", file.Cause, expected)
		}
	}
}

// FuzzCeremonyMessage signs each input for firm 4, as that firm could, so that inputs reach the checks
// behind the signature. No input may block the others or get an honest firm named.
func FuzzCeremonyMessage(f *testing.F) {
	honest := newTestCeremony(f, 1)
	honest.runDeals(honestFirms...)
	honest.runReviewsAndAnswers(honestFirms...)
	deal, err := honest.parties[4].BuildDeal()
	require.NoError(f, err)
	hashes := []protocol.Hash{honest.getDealHash(0)}
	for _, message := range []*Message{deal, {Review: &Review{Complaints: hashes}}, {Answer: &Answer{Openings: []Opening{{Accuser: 1}}}}, {Confirmation: &Confirmation{Deals: hashes}}} {
		data, err := json.Marshal(message)
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = honest.Ceremony.ParseMessage(data)
		var body Message
		if json.Unmarshal(data, &body) != nil || len(body.listKinds()) != 1 || CheckLimits(&body, new(Message)) != nil {
			return
		}
		c := &testCeremony{TB: t, Transcript: NewTranscript(honest.Ceremony), parties: honest.parties}
		for index := range c.messages {
			c.messages[index] = maps.Clone(honest.messages[index])
		}
		c.parsedDeals = maps.Clone(honest.parsedDeals)
		c.publish(c.parties[4].Sign(body))
		if body.Deal != nil || body.Review != nil {
			c.runReviewsAndAnswers(honestFirms...)
		}
		_, findings, err := c.Evaluate()
		if err != nil || slices.ContainsFunc(findings, func(finding Finding) bool { return finding.Firm != 4 }) {
			t.Errorf("error %v and findings %v, expected a result and findings only about firm 4", err, findings)
		}
	})
}

// A firm that repeats a step with another release must not sign a second deal.
func TestDealIsThatOfTheFirstRelease(t *testing.T) {
	const expected = "5adb535d1e2dd0177f0ebc28797fdd9c4a3175ceab52f35f6cc4f1f9046f1f9f"
	if actual := require.Value(newTestCeremony(t, 1).parties[0].BuildDeal()).Hash().String(); actual != expected {
		t.Errorf("the deal has hash %s, expected %s", actual, expected)
	}
}
