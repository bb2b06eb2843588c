package release

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestNameStartsWithTheLatestNumberOfTheChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	if expected := regexp.MustCompile(`(?m)^## (\S+)`).FindSubmatch(changelog)[1]; !strings.HasPrefix(GetName(), string(expected)) {
		t.Errorf("name is %q, expected the prefix %q", GetName(), expected)
	}
}

func TestAnnouncementOfLaterReleaseIsRead(t *testing.T) {
	expected := GetAnnouncement()
	expected.LatestVersion = expected.LatestVersion.Next()
	if actual, err := ParseAnnouncement(append(codec.Encode(&expected), "a later field"...)); err != nil || actual != expected {
		t.Errorf("announcement is %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestInvalidAnnouncementIsRejected(t *testing.T) {
	for _, data := range [][]byte{nil, {0, 0, 1, 'v'}, {2, 0, 2, 'v'}, codec.Encode(&Announcement{}), codec.Encode(&Announcement{Name: "v1\x1b[2J"})} {
		if announcement, err := ParseAnnouncement(data); err == nil {
			t.Errorf("%q gives %+v, expected an error", data, announcement)
		}
	}
}

func TestSiteFollowsTheAnnouncement(t *testing.T) {
	payload := EncodeHandshakePayload("london-1")
	if announcement, err := ParseAnnouncement(payload); err != nil || announcement != GetAnnouncement() {
		t.Errorf("announcement is %+v with error %v, expected %+v", announcement, err, GetAnnouncement())
	}
	for data, expected := range map[string]string{
		string(payload): "london-1", string(payload) + "a later field": "london-1", string(payload[:len(payload)-1]): "",
		string(codec.Encode(new(GetAnnouncement()))): "", string(EncodeHandshakePayload("\x1b[2J")): "", "": "",
	} {
		if actual := ParseSite([]byte(data)); actual != expected {
			t.Errorf("the site of %q is %q, expected %q", data, actual, expected)
		}
	}
}
