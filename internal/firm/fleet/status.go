package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	maxConcurrentQueries = 256
	// maxLagBlocks is the threshold of the alert DovetailValidatorLagging.
	maxLagBlocks = 5

	stateVoting      = "voting"
	stateForked      = "forked"
	stateUnreachable = "unreachable"
)

// NodeStatus is what one node reports about itself.
type NodeStatus struct {
	Name string `json:"name"`
	Role string `json:"role"`
	Site string `json:"site"`
	URL  string `json:"url"`
	// State is that of Diagnosis, or "unreachable" if that is nil.
	State   string `json:"state"`
	Height  uint64 `json:"height,omitzero"`
	Epoch   uint64 `json:"epoch,omitzero"`
	Release string `json:"release,omitempty"`
	// Problem is empty if the node is healthy: it is ready, it applies blocks without lag and, as a validator, it votes.
	Problem   string            `json:"problem,omitempty"`
	Diagnosis *client.Diagnosis `json:"diagnosis,omitempty"`
}

// GetValidatorID returns nil unless the node has answered as a validator of the current snapshot.
func (s *NodeStatus) GetValidatorID() *protocol.ValidatorID {
	if s.Diagnosis == nil {
		return nil
	}
	return s.Diagnosis.Validator
}

// Client queries the nodes of an inventory.
type Client struct {
	// Config has the credentials and the network. Its URLs are ignored.
	Config client.Config
	// NodeTimeout limits the requests of one query to one node.
	NodeTimeout time.Duration
}

// queryNode calls query with a client for only the node at url, which may be behind the others.
func (c *Client) queryNode(ctx context.Context, url string, query func(context.Context, *client.Client) error) error {
	config := c.Config
	config.URLs, config.ReadAttempts, config.AttemptTimeout, config.AllowStale, config.OnStaleRead = []string{url}, 1, c.NodeTimeout, true, nil
	ledger, err := client.New(config)
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, c.NodeTimeout)
	defer cancel()
	return query(ctx, ledger)
}

// QueryStatuses returns the status of each of nodes, in their order.
func (c *Client) QueryStatuses(ctx context.Context, nodes []*Node) []*NodeStatus {
	statuses := make([]*NodeStatus, len(nodes))
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentQueries)
	for index, entry := range nodes {
		status := &NodeStatus{Name: entry.Name, Role: entry.Role, Site: entry.Site, URL: entry.GetURL(), State: stateUnreachable}
		statuses[index] = status
		queries.Go(func() error {
			if err := c.queryNode(ctx, status.URL, status.load); err != nil {
				status.Problem = err.Error()
			}
			return nil
		})
	}
	_ = queries.Wait() // Each error is in its status.
	markDuplicateValidators(statuses)
	return statuses
}

// load fills s, and returns the node's problem.
func (s *NodeStatus) load(ctx context.Context, ledger *client.Client) error {
	diagnosis, err := ledger.GetDiagnosis(ctx)
	if err != nil {
		return err
	}
	s.Diagnosis, s.State = diagnosis, diagnosis.State
	versions, versionsErr := ledger.GetVersions(ctx)
	if versionsErr == nil {
		s.Release = versions.Release
	}
	head, headErr := ledger.GetStatus(ctx)
	if headErr == nil {
		s.Height, s.Epoch = head.Height, head.Epoch
	}
	if err := checkDiagnosis(s.Role, diagnosis); err != nil {
		return err
	}
	if err := cmp.Or(versionsErr, headErr); err != nil {
		return err
	}
	if err := ledger.CheckReadiness(ctx); err != nil {
		return fmt.Errorf("is not ready: %w", err)
	}
	return nil
}

func checkDiagnosis(role string, diagnosis *client.Diagnosis) error {
	var problem string
	switch {
	case (diagnosis.Observer != nil) != (role == RoleObserver):
		return fmt.Errorf("does not have the inventory's role %s", role)
	case diagnosis.State == stateForked:
		problem = "has found a fork."
	case role == RoleValidator && (diagnosis.State != stateVoting || diagnosis.Validator == nil):
		problem = "does not vote."
	case !diagnosis.IsAdvancing:
		problem = "applies no blocks."
	case diagnosis.LagBlocks > maxLagBlocks:
		problem = fmt.Sprintf("is %d blocks behind.", diagnosis.LagBlocks)
	default:
		return nil
	}
	return errors.New(strings.Join(append([]string{problem}, diagnosis.Causes...), " "))
}

// markDuplicateValidators finds two processes with one key set, and two names of one process.
func markDuplicateValidators(statuses []*NodeStatus) {
	statusesByID := make(map[protocol.ValidatorID]*NodeStatus)
	for _, status := range statuses {
		id := status.GetValidatorID()
		if id == nil {
			continue
		}
		if other := statusesByID[*id]; other != nil {
			status.Problem = fmt.Sprintf("%s and %s both answer as validator %d", other.Name, status.Name, *id)
			other.Problem = status.Problem
		}
		statusesByID[*id] = status
	}
}
