//go:build testversion

package release

func init() { nameSuffix = "+testversion" }
