package catchup

import "context"

// ServeRows lets peers fetch the parts of blocks' rows that readPart returns. Its arguments come from peers unchecked.
func (f *Fetcher) ServeRows(readPart func(height, partIndex uint64) ([]byte, error)) {
	f.serveNumbered(KindRowPart, 2, func(key []uint64) ([]byte, error) { return readPart(key[0], key[1]) })
}

// FetchRowPart downloads a part of the rows of the block at height that verify accepts, behind all other downloads.
func (d *Downloader) FetchRowPart(ctx context.Context, height, partIndex uint64, verify func([]byte) error) error {
	return d.fetchNumbered(ctx, Request{Kind: KindRowPart, Priority: PriorityBackground, Verify: verify}, height, partIndex)
}
