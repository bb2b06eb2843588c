//go:build testversion

package protocol

// The build tag testversion adds one protocol version, with which the lab shows a rolling upgrade. It changes a
// rule, by making resume_firm and later actions malformed, and the format of every consensus message.
func init() {
	rules := *GetLatestVersion().Rules()
	rules.LastActionType = ActionSuspendFirm
	rules.ConsensusMessageFormat++
	rulesByVersion = append(rulesByVersion, rules)
}
