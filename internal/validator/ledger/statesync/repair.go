package statesync

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

// chunkRange is the chunks from first to before end.
type chunkRange struct{ first, end uint64 }

// reportDamage returns err. If that is damage, RepairDamage replaces the chunks of stream from first to before end.
func (s *Store) reportDamage(stream Stream, first, end uint64, err error) error {
	if !errors.Is(err, store.ErrDamaged) {
		return err
	}
	// The read may have overlapped the removal of its chunks.
	if _, rangeErr := s.findRange(stream, first, end); rangeErr != nil {
		return rangeErr
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known, exists := s.damage[stream]; exists {
		first, end = min(first, known.first), max(end, known.end)
	}
	s.damage[stream] = chunkRange{first: first, end: end}
	return err
}

// CountDamagedStreams returns the number of streams that await RepairDamage.
func (s *Store) CountDamagedStreams() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.damage)
}

// Scrub reads every stored chunk once, and reports those that are damaged. It calls pace with the size of each
// intact one, and stops if that returns false.
func (s *Store) Scrub(pace func(byteCount int) bool) {
	streams := []Stream{{Kind: StreamBalances, Height: s.GetStateHeight()}, {Kind: StreamSummaries}, {Kind: StreamChanges}, {Kind: StreamKeys}}
	for _, stream := range streams {
		stored, _ := s.findStream(stream)
		for index := stored.first; index < stored.end.ChunkCount; index++ {
			if data, err := s.ReadChunks(stream, index, index+1); err == nil && !pace(len(data)) {
				return
			}
		}
	}
}

// RepairDamage replaces the damaged chunks with those of the sources that getSource returns. They stay listed after an error.
func (s *Store) RepairDamage(ctx context.Context, getSource func(Stream) changelog.Source) (err error) {
	s.mutex.Lock()
	damage := maps.Clone(s.damage)
	s.mutex.Unlock()
	for stream, chunks := range damage {
		if stored, findErr := s.findStream(stream); findErr == nil && stored.first < chunks.end {
			if repairErr := stored.RepairChunks(ctx, getSource(stream), max(chunks.first, stored.first), chunks.end, stored.end); repairErr != nil {
				err = errors.Join(err, fmt.Errorf("stream %s: %w", stream, repairErr))
				continue
			}
		}
		s.mutex.Lock()
		if s.damage[stream] == chunks {
			delete(s.damage, stream)
		}
		s.mutex.Unlock()
	}
	return err
}

// ReleaseDamagedChanges removes the change log before the oldest state, if that part has a damaged chunk. It is for a chunk that no peer
// has delivered: those with an archive have removed theirs. The head has Rules.CommitsState, so no checkpoint derives from the chunk.
func (s *Store) ReleaseDamagedChanges() error {
	s.mutex.Lock()
	chunks, isDamaged := s.damage[Stream{Kind: StreamChanges}]
	s.mutex.Unlock()
	return s.updateCatalog(func(c *catalog) {
		if oldest := c.States[0].Changes; isDamaged && max(chunks.first, c.FirstChanges.ChunkCount) < oldest.ChunkCount {
			c.FirstChanges = oldest
		}
	})
}
