package node

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A resource is low with less than 1/lowDivisor of its capacity left.
	lowDivisor = 10
	// A certificate is low with less than a fifth of its validity left, and no sooner than certificateWarningTime before its end.
	// ACME clients renew with a third left.
	certificateWarningTime = 30 * 24 * time.Hour
	// diskRoundingBytes hides single writes from the other firms, because a proposal is stored before it is broadcast.
	diskRoundingBytes   = 100_000_000
	resourceLogInterval = 10 * time.Minute
)

func newResource(name, subject string, remaining, capacity int64) client.Resource {
	return client.Resource{Name: name, Subject: subject, Remaining: remaining, Capacity: capacity, IsLow: remaining < capacity/lowDivisor}
}

// newPaymentResource returns a resource that the payments of firm use up.
func newPaymentResource(firm protocol.FirmID, name, subject string, remaining, capacity int64) client.Resource {
	resource := newResource(name, subject, remaining, capacity)
	resource.Firm = &firm
	return resource
}

// listResources returns what can run out or lapse. Of the firms' keys and account ranges, it has only those that are low.
func (n *replica) listResources() (resources []client.Resource) {
	if certificate := n.apiListener.GetCertificate(); certificate != nil {
		remaining, validity := certificate.NotAfter.Sub(n.options.WallClock()), certificate.NotAfter.Sub(certificate.NotBefore)
		resources = append(resources, client.Resource{
			Name: client.ResourceCertificate, Remaining: int64(remaining.Seconds()), Capacity: int64(validity.Seconds()),
			IsLow: remaining < min(validity/5, certificateWarningTime),
		})
	}
	var disk unix.Statfs_t
	if unix.Statfs(n.config.DataDirectory, &disk) == nil {
		resources = append(resources, newResource(client.ResourceDisk, "", int64(disk.Bavail)*int64(disk.Bsize), int64(disk.Blocks)*int64(disk.Bsize))) //nolint:unconvert // The field types differ between systems.
		if disk.Files > 0 {
			resources = append(resources, newResource(client.ResourceInodes, "", int64(disk.Ffree), int64(disk.Files)))
		}
	}
	// Linux reports the number of open descriptors as this directory's size.
	var limit unix.Rlimit
	if info, err := os.Stat("/proc/self/fd"); err == nil && info.Size() > 0 && unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		resources = append(resources, newResource(client.ResourceDescriptors, "", int64(limit.Cur)-info.Size(), int64(limit.Cur)))
	}
	if sizes := n.bufferSizes; sizes != nil {
		resources = append(resources, newBufferResource("receive", sizes.ReceiveBytes), newBufferResource("send", sizes.SendBytes))
	}
	return append(resources, n.listLedgerResources()...)
}

func newBufferResource(direction string, byteCount int) client.Resource {
	return client.Resource{
		Name: client.ResourceSocketBuffer, Subject: direction, Remaining: int64(byteCount), Capacity: transport.MinBufferBytes, IsLow: byteCount < transport.MinBufferBytes,
	}
}

func (n *replica) listLedgerResources() []client.Resource {
	current, allowances := n.ledger.Head().Registry, n.ledger.GetAllowances()
	countRest := func(name, subject string, usedCount, limit int) client.Resource {
		return newResource(name, subject, int64(limit-usedCount), int64(limit))
	}
	resources := []client.Resource{
		countRest(client.ResourceValidatorIDs, "", len(current.Validators), protocol.MaxValidators),
		countRest(client.ResourceFirmIDs, "", len(current.Firms), protocol.MaxFirms),
	}
	for index := range current.Firms {
		firm := &current.Firms[index]
		if firm.IsRemoved {
			continue
		}
		subject := "firm " + strconv.Itoa(int(firm.ID))
		if state := allowances.Get(registry.AllowanceKey{Firm: firm.ID}); state.Burst > 0 {
			resources = append(resources, newPaymentResource(firm.ID, client.ResourceAllowance, subject, state.CountRemaining(), int64(state.Burst)))
		}
		for _, resource := range []client.Resource{
			countRest(client.ResourceFirmKeys, subject, len(firm.Keys), protocol.MaxFirmKeys),
			countRest(client.ResourceAccountRanges, subject, len(firm.Accounts), registry.MaxFirmAccountRanges),
		} {
			if resource.IsLow {
				resources = append(resources, resource)
			}
		}
	}
	for _, agent := range current.SettlementAgents {
		for _, kind := range []protocol.TransferKind{protocol.TransferFunding, protocol.TransferDefunding} {
			// A read error stops the ledger, which reports it.
			if total, err := n.ledger.GetAgentTotal(kind, agent.Currency); err == nil {
				resources = append(resources, newPaymentResource(agent.Firm, client.ResourceAgentLimit, fmt.Sprintf("%s %s", agent.Currency, kind), int64(agent.DailyLimit-total), int64(agent.DailyLimit)))
			}
		}
	}
	return resources
}

// listDiagnosedResources returns the resources of this host, and those of the ledger that are low.
func (n *replica) listDiagnosedResources() (resources []client.Resource) {
	for _, resource := range n.listResources() {
		if resource.Name == client.ResourceDisk {
			resource.Remaining -= resource.Remaining % diskRoundingBytes
		}
		if resource.IsLow || resource.Name == client.ResourceCertificate || resource.Name == client.ResourceDisk {
			resources = append(resources, resource)
		}
	}
	return resources
}

// logLowResources warns of each low resource once in resourceLogInterval. logTimes has the time of each last warning.
func (n *replica) logLowResources(logTimes map[[2]string]time.Time) {
	for _, resource := range n.listResources() {
		if key := [2]string{resource.Name, resource.Subject}; resource.IsLow && time.Since(logTimes[key]) >= resourceLogInterval {
			logTimes[key] = time.Now()
			n.logger.Warn("a resource is running out", "resource", resource.Name, "subject", resource.Subject, "remaining", resource.Remaining, "capacity", resource.Capacity)
		}
	}
}

func (n *replica) collectResources(sink metricSink) {
	sink.addCounter("dropped_log_lines", "Log lines that standard error did not take in time.", n.options.LogOutput.CountDroppedLines())
	for _, resource := range n.listResources() {
		labels := []string{"resource", "subject", resource.Name, resource.Subject}
		// Current counts of these could show that a block is being built. The process_ and dovetail_disk_ metrics have them.
		if resource.Name != client.ResourceDescriptors && resource.Name != client.ResourceDisk && resource.Name != client.ResourceInodes {
			sink.addGauge("resource_remaining", "What is left of a resource that can run out or lapse, in the unit that its name states.", float64(resource.Remaining), labels...)
		}
		sink.addFlag("resource_low", "1 if a resource is about to run out or lapse, or has.", resource.IsLow, labels...)
	}
}
