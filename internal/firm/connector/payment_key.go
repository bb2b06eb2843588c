package connector

import (
	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// healthChecker is a signer that can become unavailable, such as a key in an HSM.
type healthChecker interface{ CheckHealth() error }

// IsReadOnly reports whether the connector has no payment key.
func (c *Config) IsReadOnly() bool { return c.Client.Signer == nil }

// checkPaymentKey denies whatever needs a signature at a read-only connector.
func (c *Config) checkPaymentKey() *client.Problem {
	if c.IsReadOnly() {
		return problems.New(client.CodeForbidden, "this connector only reads, because it has no --key; send the request to one with the payment key")
	}
	return nil
}

// hasUnregisteredPaymentKey reports a key that is revoked, or belongs to another role or firm.
func (c *Connector) hasUnregisteredPaymentKey() bool {
	if c.config.IsReadOnly() {
		return false
	}
	publicKey, err := protocol.GetSignerKey(c.config.Client.Signer)
	return err != nil || c.keyring.LacksFirmKey(protocol.FirmKey{Role: protocol.RolePayment, PublicKey: publicKey})
}

// checkSignerHealth also reconnects an idle connector to its HSM.
func (c *Config) checkSignerHealth() error {
	if signer, canFail := c.Client.Signer.(healthChecker); canFail {
		return signer.CheckHealth()
	}
	return nil
}
