package index

import "context"

// IndexKeys adds the rows of the key table before endRow to the ID runs, ahead of a Flush. It must not overlap one.
func (x *Index) IndexKeys(ctx context.Context, endRow uint64) error {
	defer x.requestMerges()
	return x.checkError(x.ids.Extend(ctx, endRow))
}

// MergeBalances returns once no merge of balance runs is due.
func (x *Index) MergeBalances(ctx context.Context) error { return x.checkError(x.balances.Merge(ctx)) }
