package lab

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/governance"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const upgradePollInterval = 100 * time.Millisecond

// rollingUpgrade performs the steps of docs/upgrades.md, as operators would.
type rollingUpgrade struct {
	*run
	readers []*client.Client // by validator
}

// applyUpgrade returns once every validator votes under the new version. That must happen under load.
func (r *run) applyUpgrade(parent context.Context) {
	s := r.plan.Scenario
	if s.Upgrade == nil || !r.clock.SleepUntil(parent, (s.Warmup+s.Upgrade.At).Duration()) {
		return
	}
	ctx, cancel := context.WithDeadlineCause(parent, r.clock.GetTime(s.GetLoadEnd()), errors.New("the load has ended"))
	defer cancel()
	if err := (&rollingUpgrade{run: r}).performSteps(ctx); err != nil {
		r.recorder.RecordFailure("upgrade: %v", err)
	}
}

func (u *rollingUpgrade) performSteps(ctx context.Context) error {
	var punctual, leftBehind []int
	for index, validator := range u.plan.Layout.Validators {
		reader, err := client.New(client.Config{URLs: []string{u.plan.GetAPIURL(index)}, ReadAttempts: 1})
		if err != nil {
			return err
		}
		defer reader.Close()
		if u.readers = append(u.readers, reader); slices.Contains(u.plan.Scenario.Upgrade.LeftBehindFirms, validator.Firm) {
			leftBehind = append(leftBehind, index)
		} else {
			punctual = append(punctual, index)
		}
	}
	if len(punctual) == 0 {
		return errors.New("upgrade.left_behind_firms has every firm")
	}
	if err := u.replaceValidators(ctx, punctual); err != nil || u.plan.Scenario.Upgrade.KeepsVersion {
		return err
	}
	upgrade, err := u.activateVersion(ctx, u.readers[punctual[0]])
	if err != nil {
		return err
	}
	for _, validator := range leftBehind {
		if err := pollUntil(ctx, func() error { return u.checkReleaseRequest(validator, upgrade.Release) }); err != nil {
			return err
		}
		u.logf("validator %d has stopped: %s", validator, u.cluster.GetReleaseRequest(validator))
	}
	if err := u.replaceValidators(ctx, leftBehind); err != nil {
		return err
	}
	u.logf("every validator votes under protocol version %s", upgrade.Version)
	return nil
}

func (u *rollingUpgrade) replaceValidators(ctx context.Context, validators []int) error {
	for _, validator := range validators {
		if err := u.cluster.Upgrade(validator); err != nil {
			return err
		}
		if err := pollUntil(ctx, func() error { return u.checkVoting(ctx, validator) }); err != nil {
			return err
		}
	}
	u.logf("replaced %d validators, one at a time", len(validators))
	return nil
}

func (u *rollingUpgrade) checkVoting(ctx context.Context, validator int) error {
	diagnosis, err := u.readers[validator].GetDiagnosis(ctx)
	if err == nil && diagnosis.State != "voting" {
		return fmt.Errorf("validator %d is %s, expected voting", validator, diagnosis.State)
	}
	return err
}

func (u *rollingUpgrade) checkReleaseRequest(validator int, release string) error {
	if message := u.cluster.GetReleaseRequest(validator); !strings.Contains(message, "need release "+release) {
		return fmt.Errorf("validator %d has stopped with %q, expected a request for release %s", validator, message, release)
	}
	return nil
}

// activateVersion returns once reader shows a block of the next version.
func (u *rollingUpgrade) activateVersion(ctx context.Context, reader *client.Client) (upgrade protocol.Upgrade, err error) {
	err = pollUntil(ctx, func() error {
		versions, err := reader.GetVersions(ctx)
		if err == nil {
			upgrade, err = governance.PlanUpgrade(versions, u.plan.Scenario.Upgrade.GetFirstVersion().Next())
		}
		return err
	})
	if err != nil {
		return upgrade, err
	}
	result, err := u.driver.SubmitProposal(ctx, protocol.Proposal{Description: upgrade.Describe(u.plan.Network)})
	if err != nil {
		return upgrade, err
	}
	u.logf("the activation of protocol version %s has the result %s", upgrade.Version, result)
	return upgrade, pollUntil(ctx, func() error {
		status, err := reader.GetStatus(ctx)
		if err == nil && status.ProtocolVersion != upgrade.Version {
			return fmt.Errorf("block %d has protocol version %s, expected %s", status.Height, status.ProtocolVersion, upgrade.Version)
		}
		return err
	})
}

// pollUntil returns nil once check does, or its last error when ctx ends.
func pollUntil(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		if !history.Sleep(ctx, upgradePollInterval) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}
