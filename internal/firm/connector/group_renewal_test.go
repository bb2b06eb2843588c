package connector

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

func (c *testConnector) buildApprovedGroup(key string, lifetime time.Duration) string {
	expiry := time.Now().Add(lifetime)
	return buildGroup(key, "10", expiry, c.requireResponse("/v1/group-approvals", buildGroup(key, "10", expiry), http.StatusOK).Body.String())
}

func TestExpiredGroupIsNotRefusedWhileItsRenewalCanSettle(t *testing.T) {
	runFixture(t, func(f *fixture) {
		approver, sibling, counterparty := f.newConnector(0), f.newConnector(0), f.newConnector(1)
		expired, renewed := counterparty.buildApprovedGroup("deal", time.Second), approver.buildApprovedGroup("deal", time.Hour)
		abandoned := counterparty.buildApprovedGroup("abandoned", time.Second)
		approver.buildApprovedGroup("abandoned", time.Minute)
		time.Sleep(5 * time.Second)
		approver.requireResponse("/v1/groups?wait_ms=5000", expired, http.StatusServiceUnavailable, `"pending"`)
		counterparty.requireResponse("/v1/groups", renewed, http.StatusOK)
		time.Sleep(time.Second)
		approver.requireResponse("/v1/groups", expired, http.StatusOK, `"settled"`)
		sibling.requireResponse("/v1/groups", expired, http.StatusOK, `"settled"`)
		time.Sleep(time.Minute)
		approver.requireResponse("/v1/groups", abandoned, http.StatusUnprocessableEntity, "group_expired")
	})
}

// The client resolves the other firm's leg at the first expiry, and the approved leg only with the renewal's outcome.
func TestRenewalSettlesEveryLegOfAWaitingRequest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		first, second := f.newConnector(0), f.newConnector(1)
		for key, pair := range map[string][2]*testConnector{"first": {first, second}, "second": {second, first}} {
			approver, counterparty := pair[0], pair[1]
			expired, renewed := counterparty.buildApprovedGroup(key, -5*time.Second), approver.buildApprovedGroup(key, time.Hour)
			var renewal sync.WaitGroup
			renewal.Go(func() {
				time.Sleep(5 * time.Second)
				counterparty.sendRequest("/v1/groups", renewed)
			})
			response := approver.sendRequest("/v1/groups", expired)
			renewal.Wait()
			if body := response.Body.String(); response.Code != http.StatusOK || strings.Contains(body, "refused") {
				f.Errorf("the status is %d, expected settled legs: %s", response.Code, body)
			}
		}
	})
}

func TestRefusedGroupNeverSettles(t *testing.T) {
	runFixture(t, func(f *fixture) {
		approver, sibling, counterparty := f.newConnector(0), f.newConnector(0), f.newConnector(1)
		expired, renewed := counterparty.buildApprovedGroup("deal", time.Second), approver.buildApprovedGroup("deal", time.Hour)
		time.Sleep(5 * time.Second)
		refusal := sibling.requireResponse("/v1/groups", expired, http.StatusUnprocessableEntity, `"refused"`, "group_expired").Body.String()
		counterparty.requireResponse("/v1/groups", renewed, http.StatusConflict, `"refused"`)
		sibling.requireResponse("/v1/groups", counterparty.buildApprovedGroup("deal", time.Hour), http.StatusConflict, "id_conflict", "new keys")
		for _, current := range []*testConnector{sibling, approver, f.newConnector(0)} {
			current.requireResponse("/v1/groups", expired, http.StatusUnprocessableEntity, refusal)
			current.requireResponse("/v1/payments/deal", "", http.StatusOK, `"refused"`, "group_expired")
		}
		sibling.requireResponse("/v1/payments", buildPayment("deal", "F1-1", "11"), http.StatusConflict, "id_conflict")
		if body := sibling.requireResponse("/v1/rejected", "", http.StatusOK).Body.String(); strings.Contains(body, "transfer_id") {
			f.Errorf("/v1/rejected lists a marker: %s", body)
		}
		sibling.requireResponse("/v1/groups", counterparty.buildApprovedGroup("deal-2", time.Hour), http.StatusOK)
		if amount := f.getReceivedAmount(1, 1); amount != 1100 {
			f.Errorf("the payee received %d, expected 1100", amount)
		}
	})
}

func TestExpiredGroupAndConcurrentRenewalAgree(t *testing.T) {
	runFixture(t, func(f *fixture) {
		approver, siblings, counterparty := f.newConnector(0), []*testConnector{f.newConnector(0), f.newConnectorWith(f.buildClientConfig(0, 2))}, f.newConnector(1)
		for _, delay := range []time.Duration{0, 100 * time.Millisecond, time.Second, 2 * time.Second, 5 * time.Second} {
			expired, renewed := counterparty.buildApprovedGroup(delay.String(), -5*time.Second), approver.buildApprovedGroup(delay.String(), time.Hour)
			var requests sync.WaitGroup
			statuses := make([]int, 4)
			for index := range statuses {
				requests.Go(func() { statuses[index] = siblings[index%2].sendRequest("/v1/groups", expired).Code })
			}
			time.Sleep(delay)
			renewalStatus := counterparty.sendRequest("/v1/groups", renewed).Code
			requests.Wait()
			expectedStatus := map[int]int{http.StatusOK: http.StatusOK, http.StatusConflict: http.StatusUnprocessableEntity}[renewalStatus]
			for _, status := range statuses {
				if status != expectedStatus {
					f.Errorf("a renewal after %s has status %d, and the expired request %d", delay, renewalStatus, status)
				}
			}
		}
	})
}

func TestExpiredGroupReleasesItsLimitAndKeepsItsAccount(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const key = "6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa"
		counterparty, limited := f.newConnector(1), f.newAuditedConnector("rights=pay accounts=F0-1 daily_limit=USD:11")
		limited.requireResponse("/v1/groups", counterparty.buildApprovedGroup(key, -5*time.Second), http.StatusUnprocessableEntity, "group_expired")
		limited.requireResponse("/v1/payments/"+key, "", http.StatusOK, "group_expired")
		limited.requireStatuses(buildPlainStatusRequest("<OrgnlUETR>"+key+"</OrgnlUETR>"), "RJCT NARR")
		limited.requireResponse("/v1/groups", counterparty.buildApprovedGroup("next", time.Minute), http.StatusOK)
		f.writeFile("token", "token other "+testToken+" rights=pay accounts=F0-2\n")
		f.newConnector(0).requireResponse("/v1/payments/"+key, "", http.StatusForbidden)
	})
}

func TestRetryOfAnExpiredGroupNeedsNoDailyLimit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		counterparty, limited := f.newConnector(1), f.newAuditedConnector("rights=pay accounts=F0-1 daily_limit=USD:11")
		expired := counterparty.buildApprovedGroup("deal", -5*time.Second)
		refusal := limited.requireResponse("/v1/groups", expired, http.StatusUnprocessableEntity, "group_expired").Body.String()
		limited.requireResponse("/v1/groups", counterparty.buildApprovedGroup("next", time.Minute), http.StatusOK)
		limited.requireResponse("/v1/groups", expired, http.StatusUnprocessableEntity, refusal)
		limited.requireResponse("/v1/groups", counterparty.buildApprovedGroup("third", time.Minute), http.StatusTooManyRequests)
	})
}

func TestRetryOfAnExpiredGroupKeepsItsOutcomeAfterATokenChange(t *testing.T) {
	runFixture(t, func(f *fixture) {
		counterparty, limited := f.newConnector(1), f.newAuditedConnector("rights=pay accounts=F0-1 payment_limit=USD:11")
		expired := counterparty.buildApprovedGroup("deal", -5*time.Second)
		refusal := limited.requireResponse("/v1/groups", expired, http.StatusUnprocessableEntity, "group_expired").Body.String()
		for _, options := range []string{"accounts=F0-1 payment_limit=USD:5", "accounts=F0-1 payment_limit=EUR:11", "accounts=F0-2"} {
			f.writeFile("token", "token app "+testToken+" rights=pay "+options+"\n")
			limited.reloadFiles(f.Context())
			limited.requireResponse("/v1/groups", expired, http.StatusUnprocessableEntity, refusal)
			// Another debit account, expiry or key is no retry.
			limited.requireResponse("/v1/groups", strings.ReplaceAll(expired, `"F0-1"`, `"F0-3"`), http.StatusForbidden)
			limited.requireResponse("/v1/groups", counterparty.buildApprovedGroup("deal", time.Minute), http.StatusForbidden)
			limited.requireResponse("/v1/groups", counterparty.buildApprovedGroup("next", -5*time.Second), http.StatusForbidden)
		}
	})
}
