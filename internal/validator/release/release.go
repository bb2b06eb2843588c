// Package release names the running program, and encodes what validators tell each other about theirs.
package release

import (
	"fmt"
	"runtime/debug"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/site"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// number is that of the first heading in CHANGELOG.md.
const number = "0.6.0"

// getBuildSuffix identifies the commit, if the go command recorded one.
var getBuildSuffix = sync.OnceValue(func() (suffix string) {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		for _, setting := range info.Settings {
			switch {
			case setting.Key == "vcs.revision":
				suffix = fmt.Sprintf("+%.12s%s", setting.Value, suffix)
			case setting.Key == "vcs.modified" && setting.Value == "true":
				suffix += ".modified"
			}
		}
	}
	return suffix
})

// nameSuffix is empty in a release build.
var nameSuffix string

// GetName returns the release's number and its commit, such as 0.6.0+1e819df6a0b1.
func GetName() string { return number + getBuildSuffix() + nameSuffix }

// Announcement starts the payload of a validator's transport handshakes. It is only that validator's claim.
type Announcement struct {
	Name string
	// LatestVersion is the highest protocol version that the release supports.
	LatestVersion protocol.Version
}

// GetAnnouncement returns that of the running program.
func GetAnnouncement() Announcement {
	name := GetName()
	return Announcement{Name: name[:min(len(name), protocol.MaxNameBytes)], LatestVersion: protocol.GetLatestVersion()}
}

// Code implements codec.Message.
func (a *Announcement) Code(c *codec.Coder) {
	a.LatestVersion.Code(c)
	c.String("release", &a.Name, protocol.MaxNameBytes)
}

// ParseAnnouncement ignores trailing bytes, so that a later release can append fields.
func ParseAnnouncement(data []byte) (Announcement, error) {
	var announcement Announcement
	decoder := codec.NewDecoder(data)
	if announcement.Code(decoder); decoder.Err() != nil {
		return Announcement{}, decoder.Err()
	}
	return announcement, protocol.CheckRelease(announcement.Name)
}

// EncodeHandshakePayload returns the running program's Announcement, and then siteName.
func EncodeHandshakePayload(siteName string) []byte {
	return codec.Append(codec.Encode(new(GetAnnouncement())), codec.Func(func(c *codec.Coder) { c.String("site", &siteName, site.MaxNameBytes) }))
}

// ParseSite returns the site in a handshake's payload. It returns no site if that is absent or invalid.
func ParseSite(data []byte) (siteName string) {
	decoder := codec.NewDecoder(data)
	new(Announcement).Code(decoder)
	decoder.String("site", &siteName, site.MaxNameBytes)
	if decoder.Err() != nil || site.CheckName(siteName) != nil {
		return ""
	}
	return siteName
}
