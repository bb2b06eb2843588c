package cluster

import (
	"fmt"
	"math/rand/v2"
	"os"
)

// coreSets divides the cores that the lab may use.
type coreSets struct {
	all, validators []int
	// clients is empty if the clients share the validators' cores.
	clients []int
}

// divideCores gives the validators validatorCoreCount cores, or with 0 all.
func divideCores(validatorCoreCount int) (coreSets, error) {
	cores, err := listCores()
	if err != nil {
		return coreSets{}, fmt.Errorf("list the usable cores: %w", err)
	}
	// The shuffle spreads several labs.
	rand.Shuffle(len(cores), func(i, j int) { cores[i], cores[j] = cores[j], cores[i] })
	if validatorCoreCount == 0 {
		return coreSets{all: cores, validators: cores}, nil
	}
	if validatorCoreCount >= len(cores) {
		return coreSets{}, fmt.Errorf("validators.cpu_cores is %d, but this process may use %d cores, and the clients need one more", validatorCoreCount, len(cores))
	}
	return coreSets{all: cores, validators: cores[:validatorCoreCount], clients: cores[validatorCoreCount:]}, nil
}

// confineLab keeps this process off the cores of the validators, if they have their own.
func (s coreSets) confineLab() error { return s.moveLab(s.clients) }

// releaseLab undoes confineLab.
func (s coreSets) releaseLab() error { return s.moveLab(s.all) }

func (s coreSets) moveLab(cores []int) error {
	if len(s.clients) == 0 {
		return nil
	}
	if err := setProcessCores(os.Getpid(), cores); err != nil {
		return fmt.Errorf("move the lab to cores %v: %w", cores, err)
	}
	return nil
}
