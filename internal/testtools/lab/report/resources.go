package report

import (
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
)

const mebibyte = 1 << 20

func (b *builder) addResources() {
	r, resources := b.report, &b.report.Validator
	r.Packets, resources.MeanResidentMiBSeries = make(map[string]uint64), []float64{}
	var validatorCount, cores, writtenBytes float64
	for _, usage := range b.Usages {
		validatorCount += float64(usage.ValidatorCount)
	}
	for _, usage := range b.Usages {
		cores += usage.CPUSeconds / usage.Seconds
		writtenBytes += float64(usage.WrittenBytes)
		resources.CPUCoresMax = max(resources.CPUCoresMax, roundToDigits(usage.MaxCPUSeconds/usage.Seconds, 4))
		resources.ResidentMiBMax = max(resources.ResidentMiBMax, roundToDigits(float64(usage.MaxResidentBytes)/mebibyte, 1))
		r.HostCPUPercent = max(r.HostCPUPercent, roundToDigits(usage.HostCPUPercent, 1))
		r.LabCPUCores = max(r.LabCPUCores, roundToDigits(usage.LabCPUSeconds/usage.Seconds, 2))
		for name, count := range usage.Packets {
			r.Packets[name] += count
		}
		for index, residentBytes := range usage.MeanResidentBytes {
			if index == len(resources.MeanResidentMiBSeries) {
				resources.MeanResidentMiBSeries = append(resources.MeanResidentMiBSeries, 0)
			}
			value := &resources.MeanResidentMiBSeries[index]
			*value = roundToDigits(*value+float64(residentBytes)/mebibyte*float64(usage.ValidatorCount)/validatorCount, 3)
		}
	}
	if validatorCount > 0 {
		resources.CPUCoresMean = roundToDigits(cores/validatorCount, 4)
	}
	if payloadBytes := validatorCount * b.payloadBytes; payloadBytes > 0 {
		resources.ReceivedPerPayload = roundToDigits(float64(r.Packets[counters.ReceivedBytes.String()])/payloadBytes, 3)
		sitesPerValidator := float64(len(b.Plan.Layout.SiteValidators)) / float64(len(b.Plan.Layout.Validators))
		resources.SiteReceivedPerPayload = roundToDigits(float64(r.Packets[counters.SiteReceivedBytes.String()])/(sitesPerValidator*payloadBytes), 3)
		resources.WrittenPerPayload = roundToDigits(writtenBytes/payloadBytes, 3)
	}
	r.NodeCounters, r.NodeMeans = b.Metrics, make(map[string]float64)
	for series, sum := range b.Metrics {
		name, _, _ := strings.Cut(series, "{")
		if base, isSum := strings.CutSuffix(name, "_sum"); isSum {
			if labels := series[len(name):]; b.Metrics[base+"_count"+labels] > 0 {
				r.NodeMeans[base+labels] = roundToDigits(sum/b.Metrics[base+"_count"+labels], 6)
			}
		}
	}
}
